/* crowd LIBRARY...: loads them, stays for a while, and says so. */
#include <dlfcn.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char **args) {
    sleep(2);
    for (int nth = 1; nth < count; nth++)
        if (!dlopen(args[nth], RTLD_NOW)) return fprintf(stderr, "%s\n", dlerror());
    sleep(5);
    puts("done");
}
