#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "io/http/message.h"

// HTTP/1.1 as bytes, for connections that carry one request. Boost.Beast does the parsing. Nothing
// is ever decompressed, so a message is never larger than the bytes that brought it.
namespace weft::http {

enum class Progress { kIncomplete, kComplete, kTooLarge, kMalformed };

// Reads one Request or one Response.
template <typename Message>
class Parser {
 public:
  // The limit counts every byte on the wire: first line, headers, chunk framing, body and trailers.
  // The library's own limits each leave some of those out.
  explicit Parser(size_t most_bytes);
  ~Parser();

  // No bytes at all mean that the other end has closed the connection.
  Progress feed(std::string_view bytes);

  // Once it is complete.
  Message take();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

std::string encode(const Request& request);

// All that comes before the body.
std::string encode_head(const Response& response);

}  // namespace weft::http
