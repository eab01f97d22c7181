/* LD_PRELOAD mock of one node's slow metadata disk. It affects only `pandofs server --node NODE`.
 * Its settings are the 64-bit integers of `struct settings` in the file $FAULT_DIRECTORY/NODE.delays. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

struct settings {
    int64_t log_write_delay_ms;  /* Added to each pwrite to the Raft log. */
    int64_t table_read_delay_ms; /* Added to each pread of a table's run file. */
};

static volatile struct settings default_settings, *settings = &default_settings;

__attribute__((constructor)) static void map_settings(int argument_count, char **arguments) {
    for (int index = 2; index + 1 < argument_count; index++) {
        if (strcmp(arguments[1], "server") != 0 || strcmp(arguments[index], "--node") != 0) continue;
        char path[PATH_MAX];
        snprintf(path, sizeof path, "%s/%s.delays", getenv("FAULT_DIRECTORY"), arguments[index + 1]);
        int descriptor = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0644);
        if (descriptor < 0 || ftruncate(descriptor, sizeof *settings) != 0) abort();
        settings = mmap(NULL, sizeof *settings, PROT_READ, MAP_SHARED, descriptor, 0);
        close(descriptor);
    }
}

/* Sleeps for `delay_ms` if the path of `descriptor` contains `substring`. */
static void delay_access(int descriptor, const char *substring, int64_t delay_ms) {
    if (delay_ms == 0) return;
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, substring)) usleep(delay_ms * 1000);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    static ssize_t (*next_function)(int, const void *, size_t, off64_t);
    if (!next_function) next_function = dlsym(RTLD_NEXT, "pwrite64");
    delay_access(descriptor, "/log-", settings->log_write_delay_ms);
    return next_function(descriptor, buffer, length, offset);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    static ssize_t (*next_function)(int, void *, size_t, off64_t);
    if (!next_function) next_function = dlsym(RTLD_NEXT, "pread64");
    delay_access(descriptor, ".run", settings->table_read_delay_ms);
    return next_function(descriptor, buffer, length, offset);
}
