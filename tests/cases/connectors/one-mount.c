/* One machine's mount of the folder $BACKING, through FUSE. With $HAS_ATTRIBUTES it has extended attributes,
 * as NFS 4.2 does. With $HAS_WHOLE_SECONDS its times are those of sshfs. Like NFS, it takes no flags for a rename.
 * With $IGNORES_CASE or $SYNCS_NO_FOLDERS it is like some SMB shares. */
#define FUSE_USE_VERSION 31
#define _GNU_SOURCE
#include <ctype.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <fuse3/fuse.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/xattr.h>
#include <unistd.h>

typedef struct fuse_file_info Open;

static const char *at(const char *path) {
    for (char *letter = (char *)path; getenv("IGNORES_CASE") && *letter; letter++) *letter = tolower(*letter);
    return path[1] ? path + 1 : ".";
}

static int refuse_sync(const char *path, int only_data, Open *folder) { return -EINVAL; }
static int result(long returned) { return returned < 0 ? -errno : returned; }
static int on_mkdir(const char *path, mode_t mode) { return result(mkdir(at(path), mode)); }
static int on_remove(const char *path) { return result(remove(at(path))); }
static int on_rename(const char *from, const char *to, unsigned flags) { return flags ? -EINVAL : result(rename(at(from), at(to))); }
static int on_truncate(const char *path, off_t len, Open *file) { return result(truncate(at(path), len)); }
static int on_read(const char *path, char *bytes, size_t len, off_t from, Open *file) { return result(pread(file->fh, bytes, len, from)); }
static int on_write(const char *path, const char *bytes, size_t len, off_t from, Open *file) { return result(pwrite(file->fh, bytes, len, from)); }
static int on_release(const char *path, Open *file) { return result(close(file->fh)); }
static int on_getxattr(const char *path, const char *name, char *value, size_t len) { return result(lgetxattr(at(path), name, value, len)); }
static int on_setxattr(const char *path, const char *name, const char *value, size_t len, int flags) { return result(lsetxattr(at(path), name, value, len, flags)); }

static int on_getattr(const char *path, struct stat *about, Open *file) {
    int found = result(lstat(at(path), about));
    if (getenv("HAS_WHOLE_SECONDS")) about->st_mtim.tv_nsec = about->st_ctim.tv_nsec = 0;
    return found;
}

static int on_create(const char *path, mode_t mode, Open *file) {
    int opened = open(at(path), file->flags, mode);
    file->fh = opened;
    return opened < 0 ? -errno : 0;
}

static int on_open(const char *path, Open *file) { return on_create(path, 0, file); }

static int on_readdir(const char *path, void *list, fuse_fill_dir_t add, off_t from, Open *file, enum fuse_readdir_flags flags) {
    DIR *folder = opendir(at(path));
    if (!folder) return -errno;
    for (struct dirent *entry; (entry = readdir(folder));) add(list, entry->d_name, 0, 0, 0);
    return closedir(folder);
}

static void *on_init(struct fuse_conn_info *link, struct fuse_config *settings) {
    if (chdir(getenv("BACKING"))) abort();
    return 0;
}

int main(int count, char **words) {
    struct fuse_operations calls = {
        .init = on_init, .getattr = on_getattr, .mkdir = on_mkdir, .unlink = on_remove, .rmdir = on_remove, .rename = on_rename,
        .truncate = on_truncate, .create = on_create, .open = on_open, .read = on_read, .write = on_write, .release = on_release,
        .readdir = on_readdir,
    };
    if (getenv("HAS_ATTRIBUTES")) calls.getxattr = on_getxattr, calls.setxattr = on_setxattr;
    if (getenv("SYNCS_NO_FOLDERS")) calls.fsyncdir = refuse_sync;
    return fuse_main(count, words, &calls, 0);
}
