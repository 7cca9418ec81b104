/* Asks for what has differed from a native run. The argument says what. */
#define _GNU_SOURCE
#include <cpuid.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#define MODE(name) if (!strcmp(argv[1], name))

static int call_32(long number, long argument) {
    __asm__ volatile("int $0x80" : "+a"(number) : "b"(argument), "D"(0) : "r8", "r9", "r10", "r11", "memory");
    return number;
}

static void *show_id(void *unused) { return printf("%d\n", gettid()), unused; }

static void show_mode(const char *path) {
    struct stat found = {0};
    usleep(5000), stat(path, &found), printf("%s %o\n", path, found.st_mode);
}

int main(int argc, char **argv) {
    MODE("ids") {
        pthread_t other;
        printf("%d\n", getpid()), pthread_create(&other, NULL, show_id, NULL), pthread_join(other, NULL);
    }
    MODE("32-bit") {
        enum { EXIT = 1, GETPID = 20, UMASK = 60, FGETXATTR = 231 };
        call_32(UMASK, 027);
        printf("%o %d %d\n", umask(0), call_32(GETPID, 0) == getpid(), call_32(FGETXATTR, -1) < 0), fflush(stdout);
        call_32(EXIT, 3);
    }
    MODE("modes") {
        umask(022), mkdir("a", 0700), mkdir("a/b", 0777), mkdir("a.b", 0711), creat("a/private", 0600);
        umask(027), creat("masked", 0666), creat("script", 0644), chmod("script", 04755), creat("script", 0600);
        fchmod(creat("by-descriptor", 0644), 0440), rename("a", "c"), mkdir("gone", 0700), rmdir("gone"), mkdir("gone", 0777);
        for (char **path = (char *[]){"c", "c/b", "a.b", "c/private", "masked", "script", "by-descriptor", "gone", NULL}; *path; path++)
            show_mode(*path);
        printf("%o\n", umask(0));
    }
    MODE("generated-counter") { /* rdtsc, and rdtscp, each with a return. The program's own code has neither. */
        static const volatile char instructions[] = "\x0f\x31\xc3\x0f\x01\xf9\xc3";
        char *code = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (size_t at = 0; at < sizeof instructions; at++) code[at] = instructions[at];
        mprotect(code, 4096, PROT_READ | PROT_EXEC);
        for (int nth = 0; nth < 400; nth++, usleep(5000)) printf("%u\n", ((unsigned (*)(void))(code + nth % 2 * 3))()), fflush(stdout);
    }
    return 0;
}
