/* Prints the thread's rank, and all that glibc learnt of the processor as it started. Fails unless it has a vDSO whose clocks agree with the system calls. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/auxv.h>
#include <sys/platform/x86.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static long ns(struct timespec time) { return time.tv_sec * 1000000000 + time.tv_nsec; }

int main(void) {
    struct timespec before, now, after;
    struct timeval day;
    syscall(SYS_clock_gettime, CLOCK_REALTIME, &before);
    if (!getauxval(AT_SYSINFO_EHDR) || clock_gettime(CLOCK_REALTIME, &now) || gettimeofday(&day, NULL) || clock_gettime(99, &after) != -1) return 2;
    time_t seconds = time(NULL);
    syscall(SYS_clock_gettime, CLOCK_REALTIME, &after);
    if (ns(now) < ns(before) || day.tv_sec < now.tv_sec || seconds < day.tv_sec || after.tv_sec < seconds || ns(after) < ns(now)) return 3;

    printf("%s %ld", getenv("TIDEWATER_RANK"), sysconf(_SC_LEVEL2_CACHE_SIZE));
    for (unsigned leaf = 0; leaf < 16; leaf++)
        for (int nth = 0; nth < 4; nth++)
            printf(",%x,%x", __x86_get_cpuid_feature_leaf(leaf)->cpuid_array[nth], __x86_get_cpuid_feature_leaf(leaf)->active_array[nth]);
    puts("");
}
