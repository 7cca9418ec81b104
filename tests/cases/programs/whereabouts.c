/* Prints what a spawned thread and its own child find of their program, argument, variable and folder. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

static char **arguments;

static int64_t report(void *argument, size_t len) {
    int depth = *(int *)argument + 1;
    char text[4096];
    tw_thread child;
    int64_t result = 0;
    if (depth > 1) printf("%s %s %s %s\n", NAME, arguments[1], getenv("MODE"), strstr(getcwd(text, sizeof text), "/data") ? "data" : "home");
    if (depth == 3) return getenv("TIDEWATER_RANK") != NULL;
    if (tw_spawn(report, &depth, sizeof depth, &child)) return tw_refusal(text, sizeof text), puts(text), 5;
    return tw_join(child, &result) || result;
}

int main(int count, char **words) {
    int depth = 0;
    arguments = words;
    tw_main();
    return report(&depth, sizeof depth);
}
