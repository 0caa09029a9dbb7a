// Stands in for libFuzzer: runs a target on each file of a folder, and on some random inputs.
#include <filesystem>
#include <fstream>
#include <iterator>
#include <vector>

#include "core/base/random.h"
#include "input.h"

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  std::error_code no_seeds;
  for (const auto& entry : std::filesystem::directory_iterator(argv[1], no_seeds)) {
    std::ifstream file(entry.path(), std::ios::binary);
    const std::vector<uint8_t> bytes(std::istreambuf_iterator<char>(file), {});
    weft::fuzz({bytes.data(), bytes.size()});
  }
  weft::Random random(1);
  for (size_t size = 0; size < 1000; size += 10) {
    std::vector<uint8_t> bytes(size);
    for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random.next());
    weft::fuzz({bytes.data(), bytes.size()});
  }
}
