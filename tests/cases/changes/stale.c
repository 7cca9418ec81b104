// stale WAY: rank 0 changes the user's file `d/f`, and only then lets rank 1 go on. That prints what it finds.
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <tidewater.h>
#include <unistd.h>

static const char *way;

static int is(const char *name) { return !strcmp(way, name); }

static int64_t relay(void *argument, size_t len) {
    char word;
    return tw_recv(&word, 1, NULL) || tw_send(1, &word, 1);
}

static int change(void) {
    tw_thread told = 1;
    int64_t result;
    if (is("open") || is("list") || is("remade")) unlink("d/f");
    if (is("mode")) chmod("d/f", 0600);
    else if (!is("open") && !is("list") && write(creat("d/f", 0644), "newer", 5) != 5) return 1;
    if (is("ended")) return 0;
    if ((is("relay") || is("unused")) && tw_spawn(relay, NULL, 0, &told)) return 1;
    return tw_send(told, "!", 1) || (told != 1 && (tw_join(told, &result) || result));
}

int main(int count, char **words) {
    char text[16] = "";
    struct stat status;
    tw_main();
    way = words[1];
    if (tw_me() == 0) return change();
    if (is("ended") ? tw_recv_from(0, text, 1, NULL) != TW_SENDER_ENDED : tw_recv(text, 1, NULL)) return 1;
    if (is("list") || is("remade")) {
        int names = -2;
        for (DIR *folder = opendir("d"); readdir(folder);) names++;
        return printf("%d", names) < 0;
    }
    if (is("unused")) return printf(fopen("d/f", "a") ? "opened" : "failed") < 0;
    int file = open("d/f", O_RDONLY | (is("open") ? 0 : O_CREAT), 0644);
    if (is("open")) printf(file < 0 ? "absent" : "present");
    else if (is("size")) printf("%ld", lseek(file, 0, SEEK_END));
    else if (is("mode") && !fstat(file, &status)) printf("%o", status.st_mode & 0777);
    else if (read(file, text, 8) > 0) printf("%s", text);
    return 0;
}
