#include "core/steering/path_survey.h"

#include <algorithm>

namespace weft {
namespace {

// A single unanswered packet is usually answered when it is sent again.
constexpr int kSignsPerSurvey = 4;
constexpr int kMostDoublings = 3;

}  // namespace

void PathSurvey::report_trouble(HostId peer, Instant now) {
  Trouble& trouble = troubles_[peer];
  if (++trouble.signs < kSignsPerSurvey || now < trouble.next_survey_at) return;
  const Duration pause = kSignsPerSurvey * timing_.probe_return;
  const bool goes_on = now < trouble.next_survey_at + pause * (1 << kMostDoublings);
  const int doublings = goes_on ? std::min(trouble.doublings + 1, kMostDoublings) : 0;
  trouble = {0, doublings, now + pause * (1 << doublings)};

  send({.id = static_cast<uint32_t>(mix(peer, now.time_since_epoch().count()))}, peer);
}

// Data will follow the result only if no path is sound, and then its size matters. That depends on
// the direction, so each host pads its own packets, whichever began the survey.
void PathSurvey::send(Survey survey, HostId peer) {
  const std::span<const Path> paths = map_.paths_to(map_.leaf_of(peer));
  const bool is_for_data =
      survey.step + 1 < Survey::kSteps &&
      std::ranges::all_of(paths, [this](const Path& path) { return links_.has_failed(path); });
  survey.length = static_cast<uint16_t>(is_for_data ? settings_.slot_bytes() : 0);
  const Packet packet = survey.to_packet();
  for (const Path& path : paths) map_.send(packet, peer, &path);
}

void PathSurvey::receive(const Survey& survey, HostId peer, PathId path, Instant now) {
  PathGroup* group = paths_.to_host(peer);
  if (group == nullptr || !group->contains(path)) return;
  if (survey.step > 0) group->prove(survey.id, survey.heard);
  if (survey.step + 1 == Survey::kSteps) return;

  // The answer waits for the copies on the other paths.
  const Survey next{.id = survey.id, .step = static_cast<uint8_t>(survey.step + 1)};
  Answer& answer =
      answers_.try_emplace({peer, next.step}, Answer{next, now + timing_.round_trip}).first->second;
  if (std::ranges::count(answer.survey.heard, path) == 0) answer.survey.heard.push_back(path);
}

Instant PathSurvey::deadline() const {
  Instant deadline = kNever;
  for (const auto& [key, answer] : answers_) deadline = std::min(deadline, answer.due_at);
  return deadline;
}

void PathSurvey::expire(Instant now) {
  std::erase_if(answers_, [&](const auto& each) {
    if (now >= each.second.due_at) send(each.second.survey, each.first.first);
    return now >= each.second.due_at;
  });
}

}  // namespace weft
