/* Shows $BACKING as Linux's NFSv3 client would with its default options.
 * - A handle names an inode, and not a path. It is stale once the inode has no name.
 * - A name, or its absence, is cached for as long as its folder's cached time of change stays the same.
 * - Attributes are cached for 30 s (acdirmin), or 3 s for a file. An open renews them, and so does this client's own change.
 * - There are no extended attributes, and `rename` takes no flags.
 * While $BACKING.retry exists, every fifth change is done and then reported as a repeated request would be. */
#define FUSE_USE_VERSION 31
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <fuse3/fuse_lowlevel.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

typedef struct fuse_file_info Open;
typedef struct Name { struct Name *next; struct Inode *inode; char text[256]; } Name;
typedef struct Inode { struct Inode *next; int handle; struct stat about; time_t asked_at; Name *names; char path[32]; } Inode;
static Inode *inodes, *root;

static Inode *of(fuse_ino_t number) { return number == FUSE_ROOT_ID ? root : (Inode *)number; }

static Inode *adopt(int handle) {
    struct stat about;
    if (fstat(handle, &about)) return 0;
    for (Inode *it = inodes; it; it = it->next)
        if (it->about.st_ino == about.st_ino) return close(handle), it;
    Inode *it = malloc(sizeof *it);
    *it = (Inode){inodes, handle, about, time(0)};
    sprintf(it->path, "/proc/self/fd/%d", handle);
    return inodes = it;
}

static int is_stale(Inode *it, int must_ask) {
    if (must_ask || time(0) - it->asked_at > (S_ISDIR(it->about.st_mode) ? 30 : 3)) {
        struct timespec before = it->about.st_ctim;
        fstat(it->handle, &it->about);
        it->asked_at = time(0);
        if (memcmp(&before, &it->about.st_ctim, sizeof before)) it->names = 0;
    }
    return it->about.st_nlink == 0;
}
#define CHECK(number, must_ask) if (is_stale(of(number), must_ask)) return (void)fuse_reply_err(call, ESTALE)

static struct fuse_entry_param find(Inode *folder, const char *text) {
    Name *name = folder->names;
    while (name && strcmp(name->text, text)) name = name->next;
    if (!name || (name->inode && is_stale(name->inode, 0))) {
        name = malloc(sizeof *name);
        *name = (Name){folder->names, adopt(openat(folder->handle, text, O_PATH | O_NOFOLLOW))};
        strcpy((folder->names = name)->text, text);
        if (name->inode) is_stale(name->inode, 1);
    }
    return name->inode ? (struct fuse_entry_param){.ino = (fuse_ino_t)name->inode, .attr = name->inode->about} : (struct fuse_entry_param){0};
}

static int changed(fuse_ino_t folder, int returned, int if_repeated) {
    int error = returned < 0 ? errno : 0;
    char path[4096];
    snprintf(path, sizeof path, "%s.retry", getenv("BACKING"));
    of(folder)->names = 0;
    return is_stale(of(folder), 1) ? ESTALE : !error && !access(path, F_OK) && rand() % 5 == 0 ? if_repeated : error;
}

static void on_lookup(fuse_req_t call, fuse_ino_t folder, const char *name) {
    CHECK(folder, 0);
    struct fuse_entry_param entry = find(of(folder), name);
    entry.ino ? fuse_reply_entry(call, &entry) : fuse_reply_err(call, ENOENT);
}

static void on_getattr(fuse_req_t call, fuse_ino_t it, Open *file) {
    CHECK(it, 0);
    fuse_reply_attr(call, &of(it)->about, 0);
}

static void on_setattr(fuse_req_t call, fuse_ino_t it, struct stat *to, int which, Open *file) {
    if (which & FUSE_SET_ATTR_MODE) chmod(of(it)->path, to->st_mode);
    if (which & FUSE_SET_ATTR_SIZE) truncate(of(it)->path, to->st_size);
    if (which & FUSE_SET_ATTR_MTIME) utimensat(AT_FDCWD, of(it)->path, (struct timespec[]){to->st_mtim, to->st_mtim}, 0);
    CHECK(it, 1);
    on_getattr(call, it, file);
}

static void on_readlink(fuse_req_t call, fuse_ino_t it) {
    char target[4096] = {0};
    readlinkat(of(it)->handle, "", target, sizeof target - 1);
    fuse_reply_readlink(call, target);
}

static void on_mkdir(fuse_req_t call, fuse_ino_t folder, const char *name, mode_t mode) {
    int error = changed(folder, mkdirat(of(folder)->handle, name, mode), EEXIST);
    error ? (void)fuse_reply_err(call, error) : on_lookup(call, folder, name);
}

static void on_unlink(fuse_req_t call, fuse_ino_t folder, const char *name) { fuse_reply_err(call, changed(folder, unlinkat(of(folder)->handle, name, 0), ENOENT)); }
static void on_rmdir(fuse_req_t call, fuse_ino_t folder, const char *name) { fuse_reply_err(call, changed(folder, unlinkat(of(folder)->handle, name, AT_REMOVEDIR), ENOENT)); }

static void on_rename(fuse_req_t call, fuse_ino_t from, const char *old, fuse_ino_t to, const char *new, unsigned flags) {
    int error = flags ? EINVAL : changed(from, renameat(of(from)->handle, old, of(to)->handle, new), ENOENT);
    fuse_reply_err(call, changed(to, 0, 0) ?: error);
}

static void on_create(fuse_req_t call, fuse_ino_t folder, const char *name, mode_t mode, Open *file) {
    int error = changed(folder, file->fh = openat(of(folder)->handle, name, file->flags, mode), 0);
    struct fuse_entry_param entry = find(of(folder), name);
    error ? fuse_reply_err(call, error) : fuse_reply_create(call, &entry, file);
}

static void on_open(fuse_req_t call, fuse_ino_t it, Open *file) {
    CHECK(it, 1);
    int opened = file->fh = open(of(it)->path, file->flags & ~O_NOFOLLOW);
    opened < 0 ? fuse_reply_err(call, errno) : fuse_reply_open(call, file);
}

static void on_read(fuse_req_t call, fuse_ino_t it, size_t len, off_t from, Open *file) {
    CHECK(it, 1);
    char bytes[len];
    fuse_reply_buf(call, bytes, pread(file->fh, bytes, len, from));
}

static void on_write(fuse_req_t call, fuse_ino_t it, const char *bytes, size_t len, off_t from, Open *file) {
    len = pwrite(file->fh, bytes, len, from);
    CHECK(it, 1);
    fuse_reply_write(call, len);
}

static void on_release(fuse_req_t call, fuse_ino_t it, Open *file) { fuse_reply_err(call, close(file->fh)); }

static void on_readdir(fuse_req_t call, fuse_ino_t it, size_t room, off_t from, Open *file) {
    union { struct dirent64 entry; char bytes[512]; } next;
    char reply[512];
    lseek(file->fh, from, SEEK_SET);
    if (getdents64(file->fh, &next, sizeof next) <= 0) return (void)fuse_reply_buf(call, 0, 0);
    struct stat about = {.st_ino = next.entry.d_ino, .st_mode = next.entry.d_type << 12};
    fuse_reply_buf(call, reply, fuse_add_direntry(call, reply, sizeof reply, next.entry.d_name, &about, next.entry.d_off));
}

int main(int count, char **words) {
    struct fuse_lowlevel_ops calls = {
        .lookup = on_lookup, .getattr = on_getattr, .setattr = on_setattr, .readlink = on_readlink, .mkdir = on_mkdir, .unlink = on_unlink,
        .rmdir = on_rmdir, .rename = on_rename, .create = on_create, .open = on_open, .opendir = on_open, .read = on_read, .write = on_write,
        .release = on_release, .releasedir = on_release, .readdir = on_readdir,
    };
    root = adopt(open(getenv("BACKING"), O_PATH));
    struct fuse_session *session = fuse_session_new(&(struct fuse_args)FUSE_ARGS_INIT(1, words), &calls, sizeof calls, 0);
    return fuse_session_mount(session, words[1]) || fuse_session_loop(session);
}
