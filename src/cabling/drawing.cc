#include "cabling/drawing.h"

#include <cgraph.h>
#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <set>

#include "cabling/dot_syntax.h"
#include "cabling/line_finder.h"
#include "cabling/planes.h"
#include "config/text_file.h"
#include "core/base/invalid.h"
#include "core/base/text.h"

namespace weft::cabling {
namespace {

constexpr size_t kMostMistakesShown = 20;

using Graph = std::unique_ptr<Agraph_t, int (*)(Agraph_t*)>;

std::string attribute(void* object, std::string name) {
  const char* value = agget(object, name.data());
  return value != nullptr ? value : "";
}

// The library hands its complaints to a function that has no context.
Result<Graph> parse(const std::string& text, const std::string& path) {
  static std::string complaint;
  complaint.clear();
  agseterrf([](char* part) {
    complaint += part;
    return 0;
  });
  Graph graph(agmemread(text.c_str()), agclose);
  if (graph && complaint.empty()) return graph;
  std::ranges::replace(complaint, '\n', ' ');
  return invalid(
      "{}: {}; write each cable as \"leaf1\":\"swp1\" -- \"spine1\":\"swp1\", inside graph {{ }}",
      path, complaint.empty() ? "there is no graph" : trimmed(complaint));
}

// The management network is often drawn in the same file.
bool is_outside_fabric(const std::string& function) {
  return function.starts_with("oob") || function == "exit" || function == "internet" ||
         function == "fake" || function == "ignore";
}

// PTM's files have no attributes, so there the name must tell.
std::optional<Role> role_of(std::string name, const std::string& function) {
  if (function == "host" || function == "server") return Role::kHost;
  if (function == "leaf" || function == "tor") return Role::kLeaf;
  if (function == "spine") return Role::kSpine;
  if (!function.empty()) return std::nullopt;
  std::ranges::transform(name, name.begin(), [](unsigned char each) { return std::tolower(each); });
  if (name.find("spine") != std::string::npos) return Role::kSpine;
  return name.find("leaf") != std::string::npos ? Role::kLeaf : Role::kHost;
}

class Reader {
 public:
  Reader(std::span<const Token> tokens, const std::string& path)
      : is_strict_(is_strict(tokens)),
        lines_(tokens),
        mistakes_(path),
        drawing_{.file_name = path} {}

  Result<Drawing> read(Agraph_t* graph) {
    std::map<uint64_t, Agedge_t*> edges;  // In the order of the file.
    for (Agnode_t* node = agfstnode(graph); node != nullptr; node = agnxtnode(graph, node)) {
      read_node(node);
      for (Agedge_t* edge = agfstout(graph, node); edge != nullptr; edge = agnxtout(graph, edge)) {
        edges[uint64_t{AGSEQ(edge)}] = edge;
      }
    }
    for (const auto& [order, edge] : edges) read_cable(edge);
    if (mistakes_.status()) check_nodes_are_cabled();
    if (mistakes_.status()) find_planes(drawing_, mistakes_);
    if (const Status status = mistakes_.status(); !status) return status.error();
    return drawing_;
  }

 private:
  void read_node(Agnode_t* read) {
    const std::string name = agnameof(read);
    const std::string function = attribute(read, "function");
    if (is_outside_fabric(function) || (function.empty() && name.starts_with("oob-"))) return;
    Drawing::Node node{
        .name = name, .line = lines_.find({name}), .address = attribute(read, "mgmt_ip")};
    const std::optional<Role> role = role_of(name, function);
    if (!role) {
      return mistakes_.add(node.line, fmt::format("{} has the function \"{}\"; write host, leaf or "
                                                  "spine, or ignore if it is no part of the fabric",
                                                  name, function));
    }
    node.role = *role;
    if (!is_plain_name(name) || NodeId::parse_numbered(name).value_or(NodeId()).is_controller()) {
      mistakes_.add(node.line,
                    fmt::format("\"{}\" cannot be a name{}; use up to 63 letters, digits, "
                                "dots and dashes, and not \"controller\"",
                                name, note_on_characters(name)));
    }
    node.former_name = attribute(read, "formerly");
    if (node.role != Role::kHost && !node.former_name.empty()) {
      mistakes_.add(
          node.line,
          fmt::format(
              "only a host takes `formerly`; to rename {}, give it the `number` that it had",
              name));
    }
    if (!node.former_name.empty() && !is_plain_name(node.former_name)) {
      mistakes_.add(node.line, fmt::format("\"{}\" cannot have been a name", node.former_name));
    }
    const std::string number = attribute(read, "number");
    std::string_view digits = number;
    node.number = take_number(digits, "");
    if (!digits.empty()) {
      mistakes_.add(node.line, fmt::format("the number of {} must be a whole number", name));
    }
    index_of_[read] = static_cast<int>(drawing_.nodes.size());
    drawing_.nodes.push_back(std::move(node));
  }

  void read_cable(Agedge_t* edge) {
    if (!index_of_.contains(agtail(edge)) || !index_of_.contains(aghead(edge))) return;
    Drawing::Cable cable{{index_of_[agtail(edge)], attribute(edge, "tailport")},
                         {index_of_[aghead(edge)], attribute(edge, "headport")}};
    Drawing::Node& one = drawing_.nodes[cable.one.node];
    Drawing::Node& other = drawing_.nodes[cable.other.node];
    cable.line = lines_.find({one.name, other.name, cable.one.port, cable.other.port});
    const std::set ends{std::pair(cable.one.node, cable.one.port),
                        std::pair(cable.other.node, cable.other.port)};
    if (is_strict_ && !listed_cables_.insert(ends).second) return;
    check_port(cable.one, cable.line);
    check_port(cable.other, cable.line);
    if ((one.role == Role::kLeaf) == (other.role == Role::kLeaf)) {
      return mistakes_.add(
          cable.line,
          fmt::format("this joins the {} {} to the {} {}, but each cable must join a leaf to a "
                      "host or a spine. Remove it, or give a node its [function=\"leaf\"]",
                      kRoleNames[static_cast<int>(one.role)], one.name,
                      kRoleNames[static_cast<int>(other.role)], other.name));
    }
    if (other.role == Role::kLeaf) std::swap(cable.one, cable.other);
    Drawing::Node& far = drawing_.nodes[cable.other.node];
    const auto [first, is_new] =
        line_of_cable_.try_emplace({cable.other.node, cable.one.node}, cable.line);
    if (!is_new && far.role == Role::kSpine) {  // find_planes() checks those of hosts.
      return mistakes_.add(
          cable.line,
          fmt::format("{} and {} are already joined, on line {}, and can use only one cable",
                      one.name, other.name, first->second));
    }
    far.leaf = cable.one.node;
    drawing_.cables.push_back(std::move(cable));
  }

  void check_port(const Drawing::End& end, int line) {
    const std::string& name = drawing_.nodes[end.node].name;
    if (end.port.empty()) return;
    const auto [first, is_new] = line_of_port_.try_emplace({end.node, end.port}, line);
    if (!is_plain_port(end.port)) {
      mistakes_.add(line, fmt::format("\"{}\" cannot be the name of a port of {}{}", end.port, name,
                                      note_on_characters(end.port)));
    } else if (!is_new) {
      mistakes_.add(
          line, fmt::format("{}:{} is already in use, on line {}", name, end.port, first->second));
    }
  }

  void check_nodes_are_cabled() {
    std::vector<bool> is_cabled(drawing_.nodes.size());
    for (const Drawing::Cable& cable : drawing_.cables) {
      is_cabled[cable.one.node] = is_cabled[cable.other.node] = true;
    }
    for (size_t index = 0; index < is_cabled.size(); ++index) {
      const Drawing::Node& node = drawing_.nodes[index];
      if (is_cabled[index]) continue;
      mistakes_.add(node.line,
                    fmt::format("{} has no cable; give it one, or remove it", node.name));
    }
    if (std::ranges::count(drawing_.nodes, Role::kHost, &Drawing::Node::role) == 0) {
      mistakes_.add(1, "the plan has no host");
    }
  }

  bool is_strict_;  // Such a graph may list one cable twice, as from each of its ends.
  std::set<std::set<std::pair<int, std::string>>> listed_cables_;
  LineFinder lines_;
  Mistakes mistakes_;
  Drawing drawing_;
  std::map<Agnode_t*, int> index_of_;
  std::map<std::pair<int, int>, int> line_of_cable_;
  std::map<std::pair<int, std::string>, int> line_of_port_;
};

}  // namespace

void Mistakes::add(int line, std::string text) {
  const auto [first, last] = by_line_.equal_range(line);
  if (std::none_of(first, last, [&](const auto& known) { return known.second == text; })) {
    by_line_.emplace(line, std::move(text));
  }
}

Status Mistakes::status() const {
  if (by_line_.empty()) return {};
  std::vector<std::string> lines;
  for (const auto& [line, text] : by_line_) {
    if (lines.size() == kMostMistakesShown) {
      lines.push_back(fmt::format("and {} more", by_line_.size() - kMostMistakesShown));
      break;
    }
    lines.push_back(fmt::format("{}:{}: {}", file_name_, line, text));
  }
  return invalid("{}", fmt::join(lines, "\n      "));
}

Result<Drawing> read_drawing(const std::string& path) {
  const Result<std::string> text = read_text_file(path);
  if (!text) return text.error();
  const std::vector<Token> tokens = tokens_of(*text);
  Mistakes mistakes(path);
  check_syntax(tokens, mistakes);
  if (const Status status = mistakes.status(); !status) return status.error();
  const Result<Graph> graph = parse(without_merging(*text, tokens), path);
  if (!graph) return graph.error();
  return Reader(tokens, path).read(graph->get());
}

}  // namespace weft::cabling
