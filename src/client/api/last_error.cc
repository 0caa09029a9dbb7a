#include "client/api/last_error.h"

#include <pthread.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <optional>
#include <utility>

namespace weft::clients {
namespace {

// None has a destructor, since exit() would run that before the application's handlers.
thread_local std::array<char, 1024> beginning{};
thread_local char* whole = nullptr;  // Only if it is longer.
thread_local bool is_ending = false;

void end_thread(void* /*value*/);

std::optional<pthread_key_t> make_key() noexcept {
  pthread_key_t key{};
  return pthread_key_create(&key, end_thread) == 0 ? std::optional(key) : std::nullopt;
}
const std::optional<pthread_key_t> kKey = make_key();

// It asks for a second round, so that the destructors of the application's keys come first.
void end_thread(void* /*value*/) {
  if (std::exchange(is_ending, true)) return std::free(std::exchange(whole, nullptr));
  pthread_setspecific(*kKey, whole);
}

}  // namespace

const char* last_error() noexcept {
  return whole != nullptr ? whole : beginning.data();
}

void set_last_error(std::string_view message) noexcept {
  beginning[message.copy(beginning.data(), beginning.size() - 1)] = '\0';
  std::free(std::exchange(whole, nullptr));
  if (message.size() < beginning.size()) return;
  whole = strndup(message.data(), message.size());
  if (kKey) pthread_setspecific(*kKey, whole);
}

}  // namespace weft::clients
