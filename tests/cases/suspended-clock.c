/* LD_PRELOAD mock of a paused virtual machine. The file $SUSPENSION_PATH holds a 64-bit count of nanoseconds, which is
 * subtracted from CLOCK_MONOTONIC and CLOCK_REALTIME. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t default_nanoseconds, *suspended_nanoseconds = &default_nanoseconds;

__attribute__((constructor)) static void map_suspension(void) {
    int descriptor = open(getenv("SUSPENSION_PATH"), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) abort();
    suspended_nanoseconds = mmap(NULL, sizeof *suspended_nanoseconds, PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*next_function)(clockid_t, struct timespec *);
    if (!next_function) next_function = dlsym(RTLD_NEXT, "clock_gettime");
    int result = next_function(clock, time);
    if (result == 0 && (clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME)) {
        int64_t nanoseconds = time->tv_sec * 1000000000 + time->tv_nsec - *suspended_nanoseconds;
        *time = (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
    }
    return result;
}
