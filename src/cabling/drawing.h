#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "config/cabling.h"

// A cabling plan as an engineer draws it, in the Graphviz DOT form of Cumulus PTM and NVIDIA Air.
namespace weft::cabling {

enum class Role { kHost, kLeaf, kSpine };
inline constexpr const char* kRoleNames[] = {"host", "leaf", "spine"};

// The part of a plan that is Weft's: planes of two tiers, with at most one cable from each host
// into each. Nodes have no numbers.
struct Drawing {
  struct Node {
    std::string name;
    int line = 0;
    Role role = Role::kHost;
    std::string address;        // `mgmt_ip`, or empty.
    std::string former_name;    // A host's `formerly`, or empty.
    std::optional<int> number;  // `number`, where the plan insists on one.
    int leaf = 0;               // One of a host's, as an index into `nodes`.
    int plane = 0;              // A switch's, counted in the order of the file. See `planes`.
    std::optional<int> rack;    // The same for all the leaves that share hosts. None without hosts.
  };
  struct End {
    int node = 0;
    std::string port;
  };
  struct Cable {
    End one;
    End other;
    int line = 0;
  };

  std::string file_name;
  std::vector<Node> nodes;
  std::vector<Cable> cables;  // Each has its leaf as `one`.

  // How many have hosts. Switches that no host can reach count as further planes.
  int planes = 1;
};

// Gathers all that is wrong with a plan, so that one run shows it all.
class Mistakes {
 public:
  explicit Mistakes(std::string file_name) : file_name_(std::move(file_name)) {}
  void add(int line, std::string text);
  Status status() const;

 private:
  std::string file_name_;
  std::multimap<int, std::string> by_line_;
};

Result<Drawing> read_drawing(const std::string& path);

}  // namespace weft::cabling
