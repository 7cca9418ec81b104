/* Prints the value of the variable that it is given the name of, or whether a folder exists. */
#include <dirent.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "variable")) puts(getenv(argv[2]));
    if (!strcmp(argv[1], "folder")) puts(opendir(argv[2]) ? "present" : "absent");
}
