/* LD_PRELOAD mock of an unreadable sector. A pread of the file $FAULT_PATH fails with EIO if it includes the byte at $FAULT_OFFSET. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int is_unreadable(int descriptor, size_t length, off64_t offset) {
    char link[64], path[PATH_MAX] = {0};
    off64_t fault_offset = atoll(getenv("FAULT_OFFSET"));
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return offset <= fault_offset && fault_offset < offset + (off64_t)length && readlink(link, path, sizeof path - 1) > 0 &&
           strcmp(path, getenv("FAULT_PATH")) == 0;
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    ssize_t (*next_function)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    if (is_unreadable(descriptor, length, offset)) {
        errno = EIO;
        return -1;
    }
    return next_function(descriptor, buffer, length, offset);
}
