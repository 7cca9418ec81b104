/* loads FOLDER GENERATIONS [SUM]: loads, patches and unloads the libraries in FOLDER, and then executes itself. */
#define _GNU_SOURCE
#include <assert.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, HEAP_WORDS = 12 << 20, KEPT = 50, CLOSED = 51 };

static void *load(const char *folder, const char *name) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", folder, name);
    void *library = dlopen(path, RTLD_LAZY);
    if (!library) fprintf(stderr, "%s\n", dlerror()), exit(1);
    return library;
}

static unsigned call(void *library, const char *name, unsigned x) { return ((unsigned (*)(unsigned))dlsym(library, name))(x); }
static void *rest(void *unused) { for (;;) sleep(1000); return unused; }
static void handle(int signal) { (void)signal; }

int main(int count, char **args) {
    unsigned sum = count > 3 ? strtoul(args[3], NULL, 10) : 0, *heap = calloc(HEAP_WORDS, sizeof *heap);
    if (count > 3) {
        assert(fcntl(CLOSED, F_GETFD) == -1 && getpid() == gettid());
        assert(signal(SIGUSR1, SIG_DFL) == SIG_DFL && signal(SIGUSR2, SIG_DFL) == SIG_IGN);
    } else {
        dup2(open("sums", O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666), KEPT);
    }
    void *lasting = load(args[1], "nested.so");
    unsigned char *table = dlsym(lasting, "table");
    for (int round = 0; round < 20; round++) {
        void *library = load(args[1], round % 2 ? "plain.so" : "spread.so");
        sum += call(library, "patched", 0);
        unsigned char *code = dlsym(library, "patched"), *page = table + 2 * round * PAGE;
        assert(mprotect(code, PAGE, PROT_READ | PROT_WRITE) == 0 && mprotect(page, PAGE, PROT_READ | PROT_WRITE) == 0);
        code[1] = sum, page[1] += sum;
        assert(mprotect(code, PAGE, PROT_READ | PROT_EXEC) == 0 && mprotect(page + PAGE, PAGE, PROT_NONE) == 0);
        for (int at = 0; at < HEAP_WORDS; at++) sum = sum * 33 + (heap[at] += sum >> 7);
        assert(mprotect(page, 2 * PAGE, PROT_READ) == 0);
        for (int at = 0; at < 40 * PAGE; at++) sum = sum * 33 + table[at];
        sum += call(library, "patched", 0) + call(library, "step", sum) + call(lasting, "step", sum) + call(lasting, "nested", sum);
        /* Only the runtime ever reads this page. */
        assert(write(1, (char *)dlsym(library, "table") + 700000, 4) == 4);
        dprintf(1, "%u\n", sum), dprintf(KEPT, "%u\n", sum);
        dlclose(library);
    }
    if (atoi(args[2]) == 1) return 0;

    char left[16], carried[16];
    sprintf(left, "%d", atoi(args[2]) - 1), sprintf(carried, "%u", sum);
    pthread_create(&(pthread_t){0}, NULL, rest, NULL);
    signal(SIGUSR1, handle), signal(SIGUSR2, SIG_IGN), dup3(KEPT, CLOSED, O_CLOEXEC);
    assert(execl("absent", "absent", NULL) == -1 && errno == ENOENT);
    assert(execl("sums", "sums", NULL) == -1 && errno == EACCES);
    execl("/proc/self/exe", args[0], args[1], left, carried, NULL);
    return 2;
}
