#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "core/base/result.h"

namespace weft::cli {

enum ExitStatus : int {
  kSucceeded = 0,
  kFailed = 1,
  kBadInput = 2,
  kWrongAnswer = 3,
  kUnconfirmed = 4
};

// Runs a command whose options have been parsed.
using Action = std::function<ExitStatus()>;

// A simulation roams a large heap, and is over a tenth quicker with an allocator tuned for that.
enum class Heap { kUsual, kLarge };

// Each command's file defines one of these, which adds the command to the program.
struct Command {
  Command(const char* name, const char* summary, Action (*declare_options)(CLI::App&),
          Heap heap = Heap::kUsual);
};

// Prints the error, and returns the exit status that goes with it.
ExitStatus report(const Error& error);

}  // namespace weft::cli
