#include <omp.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int team = 0;
#pragma omp parallel reduction(+ : team)
    team++;
    printf("%d %ld %ld\n", team, sysconf(_SC_NPROCESSORS_ONLN), sysconf(_SC_NPROCESSORS_CONF));
}
