#include "io/http/codec.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <cctype>
#include <charconv>

namespace weft::http {
namespace {

namespace beast = boost::beast::http;

std::string percent_encode(std::string_view text) {
  std::string encoded;
  for (const unsigned char letter : text) {
    encoded += std::isalnum(letter) != 0 ? std::string(1, static_cast<char>(letter))
                                         : fmt::format("%{:02X}", letter);
  }
  return encoded;
}

std::string percent_decode(std::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    uint8_t code = 0;
    const bool is_escape =
        text.size() >= 3 && text[0] == '%' &&
        std::from_chars(text.data() + 1, text.data() + 3, code, 16).ptr == text.data() + 3;
    decoded += is_escape ? static_cast<char>(code) : text[0];
    text.remove_prefix(is_escape ? 3 : 1);
  }
  return decoded;
}

// Removes and returns what comes before the first separator, or all of the text.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view front = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(front.size() + 1, text.size()));
  return front;
}

Fields headers_of(const beast::fields& fields) {
  Fields headers;
  for (const auto& field : fields) {
    std::string name(field.name_string());
    for (char& letter : name) letter = static_cast<char>(std::tolower(letter));
    headers.emplace(std::move(name), field.value());
  }
  return headers;
}

Request convert(beast::request<beast::string_body> parsed) {
  std::string_view target(parsed.target().data(), parsed.target().size());
  Request request{.method = std::string(parsed.method_string()),
                  .path = percent_decode(take_until(target, '?')),
                  .headers = headers_of(parsed),
                  .body = std::move(parsed.body())};
  while (!target.empty()) {
    std::string_view parameter = take_until(target, '&');
    const std::string_view name = take_until(parameter, '=');
    request.query.emplace(percent_decode(name), percent_decode(parameter));
  }
  return request;
}

Response convert(beast::response<beast::string_body> parsed) {
  return {static_cast<int>(parsed.result_int()), headers_of(parsed), std::move(parsed.body())};
}

std::string encode_headers(const Fields& headers, size_t body_bytes) {
  std::string text;
  for (const auto& [name, value] : headers) text += fmt::format("{}: {}\r\n", name, value);
  return text + fmt::format("content-length: {}\r\nconnection: close\r\n\r\n", body_bytes);
}

}  // namespace

template <typename Message>
struct Parser<Message>::State {
  boost::beast::error_code parse(std::string_view bytes) {
    boost::beast::error_code error;
    unparsed += bytes;
    while (!error && !unparsed.empty() && !parser.is_done()) {
      unparsed.erase(0, parser.put(boost::asio::buffer(unparsed), error));
    }
    return error;
  }

  beast::parser<std::is_same_v<Message, Request>, beast::string_body> parser;
  std::string unparsed;
  size_t bytes_left = 0;
};

template <typename Message>
Parser<Message>::Parser(size_t most_bytes) : state_(std::make_unique<State>()) {
  state_->bytes_left = most_bytes;
  state_->parser.header_limit(static_cast<uint32_t>(most_bytes));
  state_->parser.body_limit(most_bytes);  // The library reserves whatever length is announced.
}

template <typename Message>
Parser<Message>::~Parser() = default;

template <typename Message>
Progress Parser<Message>::feed(std::string_view bytes) {
  if (bytes.size() > state_->bytes_left) return Progress::kTooLarge;
  state_->bytes_left -= bytes.size();
  boost::beast::error_code error;
  if (bytes.empty()) {
    if (!state_->parser.is_header_done()) return Progress::kMalformed;
    state_->parser.put_eof(error);
  } else {
    try {
      error = state_->parse(bytes);
    } catch (const std::length_error&) {
      return Progress::kTooLarge;  // One field has outgrown the library's room for it.
    }
  }
  if (error == beast::error::body_limit || error == beast::error::header_limit) {
    return Progress::kTooLarge;
  }
  if (error && error != beast::error::need_more) return Progress::kMalformed;
  return state_->parser.is_done() ? Progress::kComplete : Progress::kIncomplete;
}

template <typename Message>
Message Parser<Message>::take() {
  return convert(state_->parser.release());
}

template class Parser<Request>;
template class Parser<Response>;

std::string encode(const Request& request) {
  std::string target = request.path;
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    target += std::exchange(separator, '&') + percent_encode(name) + '=' + percent_encode(value);
  }
  return fmt::format("{} {} HTTP/1.1\r\n{}{}", request.method, target,
                     encode_headers(request.headers, request.body.size()), request.body);
}

std::string encode_head(const Response& response) {
  return fmt::format("HTTP/1.1 {} {}\r\n{}", response.status,
                     std::string(beast::obsolete_reason(beast::int_to_status(response.status))),
                     encode_headers(response.headers, response.body.size()));
}

}  // namespace weft::http
