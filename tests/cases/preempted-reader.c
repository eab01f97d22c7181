/* Usage: preempted-reader READ_PATH WRITE_PATH append|truncate ROUND_COUNT
 *
 * One thread reads the start of a file in a loop. In each round, a real-time thread takes its processor at a random instant, and
 * keeps it while the size of the file changes. The file never has a zero. Prints the number of reads that had one. */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { PAGE_BYTES = 4096, MIN_SIZE = 16, MAX_SIZE = 2048 };
/* A change that takes longer can be waiting for the reader. */
static const double PREEMPTION_SECONDS = 0.02;

static cpu_set_t reader_processor;
static atomic_long read_count, zero_read_count, change_count;
static sem_t round_start, preemption_start;

static double get_time(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void *run_reader(void *path) {
    char bytes[PAGE_BYTES];
    int descriptor = open(path, O_RDONLY);
    sched_setaffinity(0, sizeof reader_processor, &reader_processor);
    for (;; read_count++) {
        ssize_t length = pread(descriptor, bytes, sizeof bytes, 0);
        if (length < 0) err(1, "cannot read %s", (char *)path);
        zero_read_count += memchr(bytes, 0, length) != NULL;
    }
}

static void *run_preemptor(void *unused) {
    sched_setaffinity(0, sizeof reader_processor, &reader_processor);
    if (sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){.sched_priority = 1})) err(77, "cannot select SCHED_FIFO");
    for (long round = 0;; round++) {
        sem_wait(&round_start);
        usleep(100 + rand() % 200);
        sem_post(&preemption_start);
        for (double end_time = get_time() + PREEMPTION_SECONDS; change_count == round && get_time() < end_time;) {}
    }
    return unused;
}

static void wait_for_reads(void) {
    for (long count = read_count; read_count < count + 3;) usleep(100);
}

int main(int argument_count, char **arguments) {
    if (argument_count != 5) errx(2, "expected 4 arguments");
    int is_append = strcmp(arguments[3], "append") == 0;
    int descriptor = open(arguments[2], O_WRONLY | O_APPEND | O_CREAT, 0644);
    char bytes[MAX_SIZE];
    memset(bytes, 'x', sizeof bytes);
    if (write(descriptor, bytes, MIN_SIZE) != MIN_SIZE || fsync(descriptor)) err(1, "cannot write %s", arguments[2]);

    cpu_set_t processors;
    sched_getaffinity(0, sizeof processors, &processors);
    if (CPU_COUNT(&processors) < 2) errx(77, "two processors are required");
    CPU_SET(sched_getcpu(), &reader_processor);
    CPU_XOR(&processors, &processors, &reader_processor);
    sched_setaffinity(0, sizeof processors, &processors);
    sem_init(&round_start, 0, 0);
    sem_init(&preemption_start, 0, 0);
    pthread_t thread;
    pthread_create(&thread, NULL, run_reader, arguments[1]);
    pthread_create(&thread, NULL, run_preemptor, NULL);

    for (long round = 0; round < atol(arguments[4]); round++) {
        if (!is_append && (write(descriptor, bytes, MAX_SIZE) != MAX_SIZE || fsync(descriptor))) err(1, "cannot extend");
        wait_for_reads();
        sem_post(&round_start);
        sem_wait(&preemption_start);
        if (is_append ? write(descriptor, bytes, 1) != 1 : ftruncate(descriptor, MIN_SIZE)) err(1, "cannot %s", arguments[3]);
        if (fsync(descriptor)) err(1, "cannot save %s", arguments[2]);
        change_count++;
        wait_for_reads();
    }
    printf("%ld\n", zero_read_count);
    return 0;
}
