#pragma once

#include <functional>
#include <map>
#include <string>

namespace weft::http {

// Header fields, by their names in lower case, or the parameters of a query.
using Fields = std::map<std::string, std::string>;

// Empty if there is no such field.
inline std::string value_of(const Fields& fields, const std::string& name) {
  const auto field = fields.find(name);
  return field == fields.end() ? "" : field->second;
}

struct Request {
  std::string method = "GET";
  std::string path;
  Fields query;
  Fields headers;
  std::string body;
  bool is_trusted = false;  // A server sets it, for a request in its trusted lanes.
  bool is_local = false;    // And this, if the client is on its own machine.

  // A server sets this too. It says that the client has hung up, or that the server is closing.
  std::function<bool()> is_abandoned;
};

struct Response {
  int status = 200;
  Fields headers;
  std::string body;
};

}  // namespace weft::http
