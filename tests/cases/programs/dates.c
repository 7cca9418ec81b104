/* Makes each call in a fresh tree, and prints which times of which files it moved. Reading is left out, since mounts differ on that.
 * Given an argument, it only makes the trees, for another run to find. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
#include <utime.h>

enum { COUNT = 13, LARGE = 4 << 20 };
static const char *names[COUNT] = {"a", "b", "a/file", "b/other", "a/empty", "a/sub", "a/sub/deep", "a/link", "a/fifo", "b/twin", "b/large", "b/new", "a/new"};
static struct stat before[COUNT];
static int file, other, fifo, large, sub, ends[2], is_only_preparing;
static struct timespec began;

static double seconds(struct timespec time) { return time.tv_sec + time.tv_nsec / 1e9; }
static char mark(struct timespec old, struct timespec new, char letter) {
    if (old.tv_sec == new.tv_sec && old.tv_nsec == new.tv_nsec) return '-';
    return seconds(new) >= seconds(began) ? letter : '<';
}

/* Makes the next tree, unless it is there. */
static void prepare(void) {
    static int nth;
    char top[16];
    sprintf(top, "%d", nth++);
    if (access(top, F_OK)) {
        if (mkdir(top, 0700) || chdir(top) || mkdir("a", 0700) || mkdir("b", 0700) || mkdir("a/sub", 0700) || symlink("file", "a/link")) _exit(1);
        file = creat("a/file", 0600), other = creat("b/other", 0600), close(creat("a/empty", 0600)), close(creat("a/sub/deep", 0600));
        if (write(file, "text", 4) < 0 || write(other, "more", 4) < 0 || close(file) || close(other) || chdir("..")) _exit(1);
    }
    if (is_only_preparing) return;
    if (chdir(top) || mkfifo("a/fifo", 0600) || link("a/link", "b/twin")) _exit(1);
    file = open("a/file", O_RDWR), other = open("b/other", O_RDWR), large = open("b/large", O_RDWR | O_CREAT, 0600);
    fifo = open("a/fifo", O_RDWR), sub = open("a/sub", O_RDONLY), ftruncate(large, LARGE);
}

/* Linux dates files by a clock that ticks every few milliseconds. */
static void begin(void) {
    for (int nth = 0; nth < COUNT; nth++) if (lstat(names[nth], &before[nth])) before[nth] = (struct stat){0};
    usleep(12000), clock_gettime(CLOCK_REALTIME, &began), usleep(12000);
}

static void show(const char *name, struct stat *now) {
    struct stat *old = &(struct stat){0};
    for (int nth = 0; nth < COUNT; nth++) if (before[nth].st_ino == now->st_ino) old = &before[nth];
    char marks[] = {mark(old->st_mtim, now->st_mtim, 'm'), mark(old->st_ctim, now->st_ctim, 'c'), 0};
    if (marks[0] != '-' || marks[1] != '-') printf(" %s:%s%s", name, old->st_ino || seconds(now->st_atim) < seconds(began) ? "" : "a", marks);
}

static void end(const char *call, long result) {
    struct stat now;
    printf("%s = %d:", call, result < 0 ? errno : 0);
    for (int nth = 0; nth < COUNT; nth++) if (!lstat(names[nth], &now)) show(names[nth], &now);
    if (!fstat(file, &now)) show("open file", &now);
    if (!fstat(other, &now)) show("open other", &now);
    puts(""), close(file), close(other), close(fifo), close(sub), ftruncate(large, 0), close(large), chdir("..");
}

#define AFTER(first, ...) prepare(), first, begin(), end(#first ", " #__VA_ARGS__, (__VA_ARGS__))
#define TRY(...) prepare(), begin(), end(#__VA_ARGS__, (__VA_ARGS__))
#define TIMES(accessed, modified) ((struct timespec[]){{5, accessed}, {7, modified}})
#define MAP(file, len) mmap(0, len, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)

int main(int argc, char **argv) {
    char *view;
    if ((is_only_preparing = argc > 1)) for (int nth = 0; nth < 80; nth++) prepare();
    if (is_only_preparing) return 0;
    if (pipe(ends)) return 1;
    TRY(close(creat("a/new", 0600)));
    TRY(close(creat("a/file", 0600)));
    TRY(close(creat("a/empty", 0600)));
    TRY(close(open("a/file", O_WRONLY | O_CREAT, 0600)));
    TRY(close(open("a", O_TMPFILE | O_RDWR, 0600)));
    TRY(mkdir("a/new", 0700));
    TRY(mkdir("a/sub", 0700));
    TRY(mkfifo("a/new", 0600));
    TRY(mknod("a/new", 0600, 0));
    TRY(symlink("file", "a/new"));
    TRY(link("a/file", "b/new"));
    TRY(link("a/link", "b/new"));
    TRY(link("a/fifo", "b/new"));
    TRY(link("a/file", "b/other"));
    TRY(linkat(AT_FDCWD, "a/link", AT_FDCWD, "b/new", AT_SYMLINK_FOLLOW));
    TRY(unlink("a/file"));
    TRY(unlink("a/link"));
    TRY(unlink("a/fifo"));
    AFTER(link("a/file", "b/new"), unlink("b/new"));
    AFTER(unlink("a/sub/deep"), rmdir("a/sub"));
    TRY(rmdir("a/sub"));
    TRY(rename("a/file", "a/new"));
    TRY(rename("a/file", "b/new"));
    TRY(rename("a/file", "b/other"));
    TRY(rename("a/file", "a/file"));
    TRY(rename("a/link", "b/twin"));
    TRY(rename("a/link", "b/new"));
    TRY(rename("a/file", "b/twin"));
    TRY(rename("a/fifo", "b/new"));
    TRY(rename("a/sub", "a/new"));
    TRY(rename("a/sub", "b/new"));
    TRY(rename("a/sub", "b/other"));
    AFTER(mkdir("b/new", 0700), rename("a/sub", "b/new"));
    TRY(renameat2(AT_FDCWD, "a/file", AT_FDCWD, "b/other", RENAME_EXCHANGE));
    TRY(renameat2(AT_FDCWD, "a/sub", AT_FDCWD, "b/twin", RENAME_EXCHANGE));
    TRY(renameat2(AT_FDCWD, "a/file", AT_FDCWD, "b/new", RENAME_NOREPLACE));
    TRY(renameat2(AT_FDCWD, "a/file", AT_FDCWD, "b/other", RENAME_NOREPLACE));
    TRY(chmod("a/file", 0600));
    TRY(chmod("a/link", 0640));
    TRY(chmod("a/fifo", 0640));
    TRY(chmod("a/sub", 0750));
    TRY(fchmod(file, 0640));
    TRY(fchmod(sub, 0750));
    TRY(chown("a/link", -1, -1));
    TRY(lchown("a/link", getuid(), -1));
    TRY(fchown(file, getuid(), getgid()));
    TRY(utime("a/file", 0));
    TRY(utime("a/sub", &(struct utimbuf){5, 7}));
    TRY(utimes("a/link", 0));
    TRY(futimens(file, TIMES(0, 0)));
    TRY(futimens(file, TIMES(UTIME_NOW, UTIME_OMIT)));
    TRY(futimens(file, TIMES(UTIME_OMIT, UTIME_NOW)));
    TRY(futimens(file, TIMES(UTIME_OMIT, UTIME_OMIT)));
    TRY(utimensat(AT_FDCWD, "a/link", TIMES(0, 0), AT_SYMLINK_NOFOLLOW));
    TRY(write(file, "x", 1));
    TRY(write(file, "x", 0));
    TRY(pwrite(large, "x", 1, 100 << 20));
    TRY(writev(file, &(struct iovec){"x", 1}, 1));
    TRY(write(fifo, "x", 1));
    TRY(sendfile(file, other, 0, 4));
    TRY(copy_file_range(other, 0, file, 0, 4, 0));
    AFTER(write(ends[1], "x", 1), splice(ends[0], 0, file, 0, 1, 0));
    TRY(splice(other, 0, fifo, 0, 1, 0));
    TRY(truncate("a/file", 2));
    TRY(truncate("a/file", 9));
    TRY(ftruncate(file, 2));
    TRY(ftruncate(file, 4));
    TRY(fallocate(file, 0, 0, 2));
    TRY(fallocate(file, 0, 0, 9));
    TRY(fallocate(file, FALLOC_FL_KEEP_SIZE, 0, 9));
    TRY(fallocate(file, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, 0, 2));
    TRY(fsync(file));
    TRY(munmap(MAP(file, 4), 4));
    TRY(view = MAP(file, 4), *view = 1, munmap(view, 4));
    TRY(view = MAP(large, LARGE), *view = 1, munmap(view, LARGE));
    AFTER((view = MAP(large, LARGE), fstat(large, before), usleep(12000), fchmod(large, 0640)), *view = 1, munmap(view, LARGE));
    AFTER((view = MAP(large, LARGE), *view = 1, futimens(large, TIMES(0, 0))), munmap(view, LARGE));
}
