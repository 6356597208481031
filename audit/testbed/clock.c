/* Preloaded into a process, adds the two counts of seconds in the file $CLOCK_OFFSET to its wall and monotonic clocks. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*true_time)(clockid_t, struct timespec *);
static const volatile int64_t *offset;

__attribute__((constructor)) static void start(void) {
    int file = open(getenv("CLOCK_OFFSET"), O_RDONLY);
    offset = mmap(NULL, 2 * sizeof *offset, PROT_READ, MAP_SHARED, file, 0);
    close(file);
    true_time = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    /* An allocator may ask for the time before any constructor has run. */
    if (!true_time) start();
    int status = true_time(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += offset[0];
    if (clock == CLOCK_MONOTONIC) time->tv_sec += offset[1];
    return status;
}
