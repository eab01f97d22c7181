/* LD_PRELOAD mock of a device that temporarily fails reads. While the file $FAULT_DIRECTORY/fail_reads exists, a pread of a file
 * whose path contains the text of that file fails with EIO, unless the page cache serves it. No stored byte changes. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static int is_on_failing_device(int descriptor) {
    char name[PATH_MAX], substring[PATH_MAX] = {0}, path[PATH_MAX] = {0};
    snprintf(name, sizeof name, "%s/fail_reads", getenv("FAULT_DIRECTORY"));
    int setting = open(name, O_RDONLY | O_CLOEXEC);
    if (setting < 0) return 0;
    ssize_t length = read(setting, substring, sizeof substring - 1);
    close(setting);
    snprintf(name, sizeof name, "/proc/self/fd/%d", descriptor);
    return length > 0 && readlink(name, path, sizeof path - 1) > 0 && strstr(path, substring);
}

/* Tests only the page at `offset`. */
static int is_cached(int descriptor, off64_t offset) {
    long page_bytes = sysconf(_SC_PAGESIZE);
    unsigned char residency = 0;
    void *page = mmap(NULL, page_bytes, PROT_READ, MAP_SHARED, descriptor, offset - offset % page_bytes);
    if (page == MAP_FAILED) return 1;
    mincore(page, page_bytes, &residency);
    munmap(page, page_bytes);
    return residency & 1;
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    ssize_t (*next_function)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    if (length > 0 && is_on_failing_device(descriptor) && (fcntl(descriptor, F_GETFL) & O_DIRECT || !is_cached(descriptor, offset))) {
        errno = EIO;
        return -1;
    }
    return next_function(descriptor, buffer, length, offset);
}
