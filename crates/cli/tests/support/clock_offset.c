/* Shifts a process's wall clock through LD_PRELOAD. The offset in seconds is the target of the
 * symbolic link that LIVETIER_CLOCK_OFFSET names. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*_Atomic next)(clockid_t, struct timespec *);
    if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
    int result = next(clock, time);
    char text[32] = {0};
    if (clock == CLOCK_REALTIME && readlink(getenv("LIVETIER_CLOCK_OFFSET"), text, 31) > 0)
        time->tv_sec += atol(text);
    return result;
}
