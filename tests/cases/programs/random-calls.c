/* random-calls FOLDER FAMILY FIRST COUNT: for each seed, makes a random sequence of calls that never wait, and prints each answer.
 * Stretches of it run in a pthread or in a child. Nothing that Linux leaves open is printed, such as addresses or the order of a listing. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, STEPS = 250, FIRST = 3, DESCRIPTORS = 6, VIEWS = 4, PAGES = 4, BOTH = PROT_READ | PROT_WRITE };

static unsigned long state;
static char line[1024], *end = line, bytes[4 * PAGE];
static void (*family)(void);

#define SAY(...) (end += sprintf(end, __VA_ARGS__))
#define ONE_OF(...) ({ long all[] = {__VA_ARGS__}; said(all[draw(sizeof all / sizeof *all)]); })
#define CALL(name, ...) (SAY(" " #name), answer(name(__VA_ARGS__)))

static long draw(long count) { return ((state = state * 6364136223846793005 + 1442695040888963407) >> 33) % count; }
static long said(long value) { return SAY(" %#lx", value), value; }
static long answer(long result) { return result < 0 ? SAY(" = %s", strerrorname_np(errno)) : SAY(" = %ld", result), result; }
static int descriptor(void) { return said(FIRST + draw(DESCRIPTORS)); }
static long size(void) { return ONE_OF(0, 1, 8, 100, 128, PAGE, PAGE + 9, 3 * PAGE); }
static int sometimes(int flag) { return draw(5) ? 0 : flag; }
static char *fresh(void) { return memset(bytes, 1 + draw(255), sizeof bytes); }
static void keep(int made) { if (made >= FIRST + DESCRIPTORS) dup2(made, descriptor()), close(made); }

static void show(long count) {
    unsigned hash = 0;
    for (long at = 0; at < count; at++) hash = hash * 31 + bytes[at];
    SAY(" [%x]", hash);
}

static const char *path(void) {
    static const char *all[] = {"a", "b", "c", "d", "a", "b", "c", "d", "d/a", "d/b", "c/a", "d/b/c", "a/", "d/", "./b", "d/.", "d/b/../a"};
    const char *chosen = all[draw(sizeof all / sizeof *all)];
    return SAY(" %s", chosen), chosen;
}

static int folder(void) { return draw(4) ? AT_FDCWD : descriptor(); }

static void describe(long result, struct stat *it) {
    if (result == 0) SAY(" mode %o", S_ISDIR(it->st_mode) && !it->st_nlink ? 0 : it->st_mode);
    if (result == 0 && S_ISREG(it->st_mode)) SAY(" links %ld size %ld", it->st_nlink, it->st_size);
}

static void list(void) {
    struct dirent **entries;
    for (long count = CALL(scandirat, folder(), draw(3) ? path() : ".", &entries, NULL, alphasort), at = 0; at < count; at++)
        SAY(" %s:%d", entries[at]->d_name, entries[at]->d_type);
}

static void on_any_descriptor(void) {
    switch (draw(8)) {
    case 0: CALL(close, descriptor()); break;
    case 1: keep(CALL(fcntl, descriptor(), ONE_OF(F_DUPFD, F_DUPFD_CLOEXEC), FIRST)); break;
    case 2: CALL(dup3, descriptor(), descriptor(), ONE_OF(0, O_CLOEXEC)); break;
    case 3: CALL(fcntl, descriptor(), F_GETFD); break;
    case 4: CALL(lseek, descriptor(), ONE_OF(-1, 0), SEEK_SET); break;
    default: show(CALL(read, descriptor(), bytes, size()));
    }
}

static void names(void) {
    struct stat it;
    switch (draw(16)) {
    case 0: case 1: keep(CALL(openat, folder(), path(), O_NONBLOCK | ONE_OF(O_RDONLY, O_DIRECTORY, O_NOFOLLOW, O_RDWR, O_PATH, O_RDONLY | O_TRUNC))); break;
    case 2: keep(CALL(openat, folder(), path(), O_NONBLOCK | O_CREAT | ONE_OF(O_RDONLY, O_RDWR, O_WRONLY | O_EXCL), 0666)); break;
    case 3: case 4: CALL(mkdirat, folder(), path(), 0777); break;
    case 5: case 6: CALL(unlinkat, folder(), path(), ONE_OF(0, AT_REMOVEDIR)); break;
    case 7: case 8: CALL(renameat2, folder(), path(), folder(), path(), ONE_OF(0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE)); break;
    case 9: CALL(linkat, folder(), path(), folder(), path(), ONE_OF(0, AT_SYMLINK_FOLLOW)); break;
    case 10: draw(3) ? CALL(symlinkat, ((const char *[]){"a", "b", "d", "d/a", "d/.", "d/b/../a"})[draw(6)], folder(), path()) : CALL(mkfifoat, folder(), path(), 0666); break;
    case 11: describe(CALL(fstatat, folder(), path(), &it, ONE_OF(0, AT_SYMLINK_NOFOLLOW)), &it); break;
    case 12: list(); break;
    case 13: describe(CALL(fstat, descriptor(), &it), &it); break;
    case 14: on_any_descriptor(); break;
    default:
        switch (draw(6)) {
        case 0: show(CALL(readlinkat, folder(), path(), bytes, 9)); break;
        case 1: CALL(truncate, path(), size()); break;
        case 2: CALL(chmod, path(), ONE_OF(0700, 0755)); break;
        case 3: CALL(umask, ONE_OF(0, 027)); break;
        case 4: CALL(access, path(), ONE_OF(F_OK, X_OK)); break;
        case 5: CALL(chdir, path()); break;
        }
    }
}

static void files(void) {
    struct stat it;
    off_t from = size(), to = size();
    struct iovec parts[] = {{bytes, 5}, {bytes + 5, from}};
    struct flock lock = {.l_start = from, .l_len = to};
    int unread = 0;
    switch (draw(20)) {
    case 0: case 1: keep(CALL(open, ONE_OF(0, 1) ? "a" : "b", said(O_CREAT | ONE_OF(O_RDONLY, O_WRONLY, O_RDWR, O_RDWR) | sometimes(O_APPEND) | sometimes(O_TRUNC)), 0600)); break;
    case 2: CALL(write, descriptor(), fresh(), to); break;
    case 3: CALL(pwrite, descriptor(), fresh(), from, to); break;
    case 4: fresh(), CALL(writev, descriptor(), parts, 2); break;
    case 5: show(CALL(preadv, descriptor(), parts, 2, to)); break;
    case 6: CALL(lseek, descriptor(), to - from, ONE_OF(SEEK_SET, SEEK_CUR, SEEK_END)); break;
    case 7: CALL(ftruncate, descriptor(), to); break;
    case 8: CALL(fallocate, descriptor(), ONE_OF(0, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE), from, to); break;
    case 9: CALL(copy_file_range, descriptor(), ONE_OF(0, 1) ? &from : NULL, descriptor(), ONE_OF(0, 1) ? &to : NULL, size(), 0), said(from), said(to); break;
    case 10: describe(CALL(fstat, descriptor(), &it), &it); break;
    case 11: CALL(flock, descriptor(), LOCK_NB | ONE_OF(LOCK_SH, LOCK_EX, LOCK_UN)); break;
    case 12: lock.l_type = ONE_OF(F_RDLCK, F_WRLCK, F_UNLCK), CALL(fcntl, descriptor(), ONE_OF(F_SETLK, F_OFD_SETLK), &lock); break;
    case 13: lock.l_type = ONE_OF(F_RDLCK, F_WRLCK), CALL(fcntl, descriptor(), ONE_OF(F_GETLK, F_OFD_GETLK), &lock), said(lock.l_type == F_UNLCK); break;
    case 14: CALL(fcntl, descriptor(), F_SETFL, ONE_OF(0, 0, O_APPEND)); break;
    case 15: CALL(ioctl, descriptor(), FIONREAD, &unread), said(unread); break;
    case 16: draw(2) ? CALL(unlink, "a") : CALL(setrlimit, RLIMIT_FSIZE, &(struct rlimit){ONE_OF(PAGE + 5, 1 << 30, 1 << 30), 1 << 30}); break;
    default: on_any_descriptor();
    }
}

/* Writes are short and rare enough that no pipe fills, since Linux counts its room in buffers and not in bytes. */
static void pipes(void) {
    enum { SET = 50, FILE_AT };
    if (fcntl(SET, F_GETFD) < 0) dup2(epoll_create1(0), SET), close(FIRST), dup2(open("a", O_CREAT | O_RDWR, 0600), FILE_AT), close(FIRST), mkfifo("fifo", 0600);
    int ends[2], unread = 0;
    struct epoll_event events[64] = {0};
    struct pollfd polled = {.events = POLLIN | POLLOUT | POLLRDHUP};
    switch (draw(18)) {
    case 0: draw(2) ? CALL(pipe2, ends, O_NONBLOCK) : CALL(socketpair, AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends), keep(ends[0]), keep(ends[1]); break;
    case 1: keep(draw(3) ? CALL(open, "fifo", O_NONBLOCK | ONE_OF(O_RDONLY, O_WRONLY, O_RDWR)) : CALL(eventfd, 2, EFD_NONBLOCK | ONE_OF(0, EFD_SEMAPHORE))); break;
    case 2: case 3: case 4: CALL(write, descriptor(), fresh(), ONE_OF(0, 1, 8, 8)); break;
    case 5: case 6: polled.fd = descriptor(), CALL(poll, &polled, 1, 0), said(polled.revents); break;
    case 7: CALL(ioctl, descriptor(), FIONREAD, &unread), said(unread); break;
    case 8: if (!draw(3)) CALL(shutdown, descriptor(), ONE_OF(SHUT_RD, SHUT_WR, SHUT_RDWR)); break;
    case 9: show(CALL(recv, descriptor(), bytes, ONE_OF(1, 100), ONE_OF(0, MSG_DONTWAIT))); break;
    case 10: CALL(send, descriptor(), fresh(), 8, MSG_NOSIGNAL); break;
    case 11:
        events->events = ONE_OF(EPOLLIN, EPOLLOUT, EPOLLIN | EPOLLRDHUP, EPOLLIN | EPOLLONESHOT), events->data.u64 = 1 + draw(999);
        CALL(epoll_ctl, SET, ONE_OF(EPOLL_CTL_ADD, EPOLL_CTL_ADD, EPOLL_CTL_MOD, EPOLL_CTL_DEL), descriptor(), events);
        break;
    case 12:
        for (long count = CALL(epoll_wait, SET, events, 64, 0); count-- > 0;) unread += events[count].events * events[count].data.u64;
        said(unread);
        break;
    case 13: show(CALL(pread, descriptor(), bytes, 8, 0)); break;
    default: on_any_descriptor();
    }
}

static void on_signal(int number, siginfo_t *info, void *context) {
    SAY(" took %d %d %d", number, info->si_code, info->si_code == SI_QUEUE ? info->si_int : 0);
}

static void signals(void) {
    int number = ONE_OF(SIGURG, SIGWINCH, SIGUSR1, SIGRTMIN + 1, SIGRTMIN + 2);
    sigset_t set;
    siginfo_t info = {0};
    sigemptyset(&set), sigaddset(&set, number), sigaddset(&set, ONE_OF(SIGURG, SIGUSR1, SIGRTMIN + 1));
    struct sigaction action = {.sa_sigaction = on_signal, .sa_mask = set, .sa_flags = SA_SIGINFO | sometimes(SA_NODEFER)};
    switch (draw(10)) {
    case 0: case 1:
        if (number == SIGURG || number == SIGWINCH) action.sa_flags |= sometimes(SA_RESETHAND);
        CALL(sigaction, number, ONE_OF(0, 1, 1, 1) ? &action : &(struct sigaction){.sa_handler = SIG_IGN}, NULL);
        break;
    case 2: case 3: CALL(sigprocmask, ONE_OF(SIG_BLOCK, SIG_BLOCK, SIG_UNBLOCK, SIG_SETMASK), &set, NULL); break;
    case 4: CALL(kill, getpid(), number); break;
    case 5: CALL(tgkill, getpid(), gettid(), number); break;
    case 6: CALL(sigqueue, getpid(), number, (union sigval){.sival_int = draw(99)}); break;
    case 7: CALL(sigpending, &set), said(*(long *)&set); break;
    case 8: CALL(sigtimedwait, &set, &info, &(struct timespec){0}), said(info.si_code); break;
    case 9: CALL(ppoll, NULL, 0, &(struct timespec){0}, &set); break;
    }
}

static sigjmp_buf before_access;
static void on_fault(int number) { siglongjmp(before_access, number); }

/* Each view has a file of its own. PROGRAMS.md says how two views of one page differ, and a private one that has been writable. */
static void mappings(void) {
    static struct { char *at; int is_private, was_writable; } views[VIEWS];
    int nth = ONE_OF(0, 1, 2, 3), file = 50 + nth, protection = ONE_OF(PROT_NONE, PROT_READ, PROT_READ, BOTH);
    long first = ONE_OF(0, 1, 2, 3), offset = first * PAGE, length = said(1 + draw(PAGES - first)) * PAGE;
    __auto_type view = &views[nth];
    switch (view->at ? draw(12) : 0) {
    case 0:
        if (view->at) CALL(munmap, view->at, PAGES * PAGE);
        dup2(memfd_create("", 0), file), close(FIRST), answer(write(file, fresh(), PAGES * PAGE)), signal(SIGSEGV, on_fault);
        int flags = ONE_OF(MAP_SHARED, MAP_PRIVATE, MAP_PRIVATE | MAP_ANONYMOUS, MAP_SHARED | (protection == BOTH ? MAP_ANONYMOUS : 0));
        view->at = mmap(NULL, PAGES * PAGE, protection, flags, file, 0), SAY(" mmap %d", view->at == MAP_FAILED);
        view->is_private = flags == MAP_PRIVATE, view->was_writable = view->is_private && protection == BOTH;
        break;
    case 1: case 2: CALL(mprotect, view->at + offset, length, protection), view->was_writable |= view->is_private && protection == BOTH; break;
    case 3: CALL(madvise, view->at + offset, length, MADV_DONTNEED); break;
    case 4: if (!view->was_writable) CALL(pwrite, file, fresh(), length, offset); break;
    case 5: show(CALL(pread, file, bytes, length, offset)); break;
    case 6: CALL(pread, file, view->at + offset + 8, 8, 0); break;
    case 7: CALL(msync, view->at + offset, length, MS_SYNC); break;
    case 8: case 9:
        fresh();
        if (sigsetjmp(before_access, 1)) SAY(" store faults");
        else *(volatile char *)(view->at + offset) = *bytes, SAY(" store");
        break;
    default:
        if (sigsetjmp(before_access, 1)) SAY(" load faults");
        else SAY(" load %d", *(volatile char *)(view->at + offset));
    }
}

static void end_line(void) {
    *end++ = '\n';
    if (write(1, line, end - line) < 0) _exit(1);
    end = line;
}

static void take_steps(int count) {
    while (count--) family(), end_line();
}

static void *in_pthread(void *mask) {
    sigset_t all;
    return sigprocmask(SIG_SETMASK, mask, NULL), take_steps(5), sigfillset(&all), sigprocmask(SIG_SETMASK, &all, NULL), NULL;
}

static void in_child(void (*work)(int), int count) {
    int status = -1;
    if (fork() == 0) work(count), _exit(0);
    wait(&status), SAY("child %x", status), end_line();
}

static void run_sequence(int count) {
    for (; count > 0; count -= 5) {
        pthread_t other;
        sigset_t all, mask;
        switch (draw(8)) {
        case 0: in_child(take_steps, 8), draw(2); break;
        case 1:
            sigfillset(&all), sigprocmask(SIG_SETMASK, &all, &mask);
            pthread_create(&other, NULL, in_pthread, &mask), pthread_join(other, NULL);
            sigprocmask(SIG_SETMASK, &mask, NULL), SAY("joined"), end_line();
            break;
        default: take_steps(5);
        }
    }
}

int main(int argc, char **argv) {
#define FAMILY(name) if (!strcmp(argv[2], #name)) family = name;
    FAMILY(names) FAMILY(files) FAMILY(pipes) FAMILY(signals) FAMILY(mappings)
    int ignored[] = {SIGPIPE, SIGXFSZ, SIGUSR1, SIGRTMIN + 1, SIGRTMIN + 2};
    for (int at = 0; at < 5; at++) signal(ignored[at], SIG_IGN);
    umask(022);
    for (long seed = atol(argv[3]); seed < atol(argv[3]) + atol(argv[4]); seed++) {
        sprintf(bytes, "%s/%s%ld", argv[1], argv[2], seed);
        if (mkdir(bytes, 0755) || chdir(bytes)) return 1;
        state = seed * 0x9e3779b97f4a7c15, SAY("seed %ld", seed), end_line();
        in_child(run_sequence, STEPS);
    }
}
