/* An i386 program that needs no 32-bit C library. `i386-call NAME PATH` makes the system call NAME on PATH, and exits with its errno. */
#include <asm/unistd_32.h>

enum { AT_FDCWD = -100, R_OK = 4, IN_MODIFY = 2, O_NONBLOCK = 04000, AF_UNIX = 1, SOCK_DGRAM = 2, SYS_CONNECT = 3, UNKNOWN_NAME = 255 };

static long make_call(long number, long first, long second, long third) {
    long result;
    __asm__ volatile("int $0x80" : "=a"(result) : "a"(number), "b"(first), "c"(second), "d"(third), "S"(0) : "memory");
    return result;
}

static int is_equal(const char *first, const char *second) {
    return *first == *second && (!*first || is_equal(first + 1, second + 1));
}

static long make_named_call(const char *name, char *path) {
    static char status[256];
    static struct { short family; char path[108]; } address = {AF_UNIX};
    for (int index = 0; path[index] && index < 107; index++) address.path[index] = path[index];
    long arguments[] = {make_call(__NR_socket, AF_UNIX, SOCK_DGRAM, 0), (long)&address, sizeof address};
    if (is_equal(name, "access")) return make_call(__NR_access, (long)path, R_OK, 0);
    if (is_equal(name, "faccessat")) return make_call(__NR_faccessat, AT_FDCWD, (long)path, R_OK);
    if (is_equal(name, "faccessat2")) return make_call(__NR_faccessat2, AT_FDCWD, (long)path, R_OK);
    if (is_equal(name, "watch")) return make_call(__NR_inotify_add_watch, make_call(__NR_inotify_init, 0, 0, 0), (long)path, IN_MODIFY);
    if (is_equal(name, "open")) return make_call(__NR_open, (long)path, O_NONBLOCK, 0);
    if (is_equal(name, "openat")) return make_call(__NR_openat, AT_FDCWD, (long)path, O_NONBLOCK);
    if (is_equal(name, "connect")) return make_call(__NR_connect, arguments[0], arguments[1], arguments[2]);
    if (is_equal(name, "socketcall")) return make_call(__NR_socketcall, SYS_CONNECT, (long)arguments, 0);
    if (is_equal(name, "stat")) return make_call(__NR_stat64, (long)path, (long)status, 0);
    return -UNKNOWN_NAME;
}

void run_program(char **stack) {
    long result = make_named_call(stack[2], stack[3]);
    make_call(__NR_exit, result < 0 ? -result : 0, 0, 0);
}

__asm__(".globl _start\n_start: push %esp\ncall run_program");
