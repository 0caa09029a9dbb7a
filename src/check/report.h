#pragma once

#include <string>
#include <vector>

namespace weft::check {

struct Finding {
  std::string kind;                   // docs/srv6.md lists them.
  std::vector<std::string> subjects;  // Nodes, or ports such as "leaf-a:swp7".
  std::string text;
  std::string advice;
};

struct Report {
  std::vector<Finding> findings;
  int cables = 0;
  int cables_proven = 0;  // In both directions, for every trait.
  int ports_with_priority = 0;

  // Hosts could not fill their queues, so nothing is known of which class goes first there.
  int ports_not_filled = 0;
};

}  // namespace weft::check
