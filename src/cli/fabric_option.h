#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "config/cluster.h"

namespace weft::cli {

// Adds --fabric to a command. Cluster::load() takes it from there.
inline void declare_fabric_option(CLI::App& command, std::string& directory) {
  directory = Cluster::default_directory().string();
  command.add_option("--fabric", directory, "The fabric's directory")->capture_default_str();
}

}  // namespace weft::cli
