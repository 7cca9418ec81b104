/* The barrier, for scripts. With an argument it takes a checkpoint first. */
#include "barrier.h"
#include <tidewater.h>

int main(int argc, char **argv) {
    if (argc > 1) tw_checkpoint();
    barrier();
}
