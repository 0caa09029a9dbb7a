#include "config/node_main.h"
#include "controller/controller_process.h"

int main(int argc, char** argv) {
  return weft::node_main(argc, argv,
                         {.name = "weft-controller",
                          .summary = "A controller of a Weft fabric, with its HTTP API.",
                          .role = "controller",
                          .run = weft::run_controller});
}
