/* tidy: treats files as real programs do. It numbers the lines of its standard input into
 * `case/result`, over an older one, and leaves a renamed folder and an empty marker. */

#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int main(void) {
    char line[100], draft[] = "work/deep/draftXXXXXX";
    FILE *result = fopen("case/result", "w");
    for (int number = 1; fgets(line, sizeof line, stdin); number++) {
        fprintf(result, "%d %s", number, line);
        result = freopen("case/result", "a", result);
    }
    assert(mkdir("work", 0777) == 0 && mkdir("work/deep", 0777) == 0);
    int file = mkstemp(draft), here = open(".", O_RDONLY);
    assert(posix_fallocate(file, 0, 9000) == 0 && dprintf(file, "%s and more", getenv("WORD")) > 0);
    assert(futimens(file, NULL) == 0 && truncate(draft, 4) == 0 && rename(draft, "work/deep/word") == 0);
    assert(rename("work", "work/deep/inside") < 0 && errno == EINVAL);
    assert(rename("work", "kept") == 0 && access("work", F_OK) < 0);
    assert(chdir("kept/deep") == 0 && access("word", F_OK) == 0 && fchdir(here) == 0);
    return close(creat("done", 0666));
}
