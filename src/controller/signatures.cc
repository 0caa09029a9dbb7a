#include "controller/signatures.h"

#include <fmt/core.h>
#include <openssl/crypto.h>

#include <sstream>
#include <vector>

#include "io/clock.h"

namespace weft {
namespace {

constexpr Duration kLifeOfChallenge = 30s;

// Far more than operators use within the life of a challenge.
constexpr size_t kMostNonces = 1 << 16;

constexpr const char* kChallengeHeader = "weft-challenge";
constexpr const char* kSignatureHeader = "weft-signature";

FabricKey signing_key(const FabricKey& token, NodeId controller) {
  return token.derive(fmt::format("requests to controller {}", controller.index()));
}

// Each part follows its length, so that no two lists give the same text.
std::string signature_of(const FabricKey& key, const std::vector<std::string_view>& parts) {
  std::string text;
  for (const std::string_view part : parts) text += fmt::format("{}:{}", part.size(), part);
  return key.derive(text).to_text();
}

std::string authorization_for(const FabricKey& key, const http::Request& request,
                              const std::string& nonce, const std::string& challenge) {
  std::vector<std::string_view> parts = {"request",      nonce,        challenge,
                                         request.method, request.path, request.body};
  for (const auto& [name, value] : request.query) parts.insert(parts.end(), {name, value});
  return fmt::format("Weft {} {} {}", nonce, challenge, signature_of(key, parts));
}

std::string signature_of_reply(const FabricKey& key, const http::Request& request,
                               const http::Response& response) {
  return signature_of(key, {"reply", http::value_of(request.headers, "authorization"),
                            std::to_string(response.status),
                            http::value_of(response.headers, kChallengeHeader), response.body});
}

// In a time that does not tell where they differ.
bool are_equal(std::string_view given, std::string_view wanted) {
  return given.size() == wanted.size() &&
         CRYPTO_memcmp(given.data(), wanted.data(), wanted.size()) == 0;
}

}  // namespace

RequestSigner::RequestSigner(const FabricKey& token, NodeId controller)
    : key_(signing_key(token, controller)) {}

void RequestSigner::sign(http::Request& request) const {
  FabricKey nonce;
  fill_with_entropy(nonce.bytes);
  request.headers["authorization"] =
      authorization_for(key_, request, nonce.to_text().substr(0, 32), challenge_);
}

bool RequestSigner::accept_reply(const http::Request& request, const http::Response& response) {
  if (!are_equal(http::value_of(response.headers, kSignatureHeader),
                 signature_of_reply(key_, request, response))) {
    return false;
  }
  challenge_ = http::value_of(response.headers, kChallengeHeader);
  return true;
}

RequestChecker::RequestChecker(const FabricKey& token, NodeId self, bool takes_bearer)
    : takes_bearer_(takes_bearer),
      bearer_("Bearer " + token.to_text()),
      key_(signing_key(token, self)),
      run_(fresh_seed()) {}

bool RequestChecker::admit(const http::Request& request, Instant now) {
  const std::string given = http::value_of(request.headers, "authorization");
  if (are_equal(given, bearer_)) return takes_bearer_;
  std::string scheme;
  std::string nonce;
  std::string challenge;
  if (!(std::istringstream(given) >> scheme >> nonce >> challenge)) return false;
  const bool is_summary = request.method == "GET" && request.path == kSummaryPath;
  return are_equal(given, authorization_for(key_, request, nonce, challenge)) &&
         (is_summary || is_recent(challenge, now)) && use_up(nonce);
}

void RequestChecker::sign_reply(const http::Request& request, http::Response& response,
                                Instant now) const {
  response.headers[kChallengeHeader] = fmt::format("{}/{}", run_, (now - Instant()) / 1ms);
  response.headers[kSignatureHeader] = signature_of_reply(key_, request, response);
}

bool RequestChecker::is_recent(const std::string& challenge, Instant now) const {
  uint64_t run = 0;
  char slash = 0;
  int64_t issued = 0;
  if (!(std::istringstream(challenge) >> run >> slash >> issued)) return false;
  return run == run_ && issued >= (now - Instant() - kLifeOfChallenge) / 1ms;
}

bool RequestChecker::use_up(const std::string& nonce) {
  if (!used_nonces_.insert(nonce).second) return false;
  oldest_first_.push_back(nonce);
  if (oldest_first_.size() > kMostNonces) {
    used_nonces_.erase(oldest_first_.front());
    oldest_first_.pop_front();
  }
  return true;
}

}  // namespace weft
