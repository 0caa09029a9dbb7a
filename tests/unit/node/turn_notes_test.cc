#include "core/files/turn_notes.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <array>

#include "core/files/receiver_layout.h"
#include "core/files/turns.h"
#include "lab/sim/memory_disk.h"

namespace weft {
namespace {

// The fifth turn of an incarnation of release 0.1.0 took a name, and its file has been moved away.
class NoteOfTheFirstRelease : public testing::Test {
 protected:
  static constexpr uint64_t kOldIncarnation = 77;
  static constexpr uint64_t kIncarnation = 99;

  void SetUp() override {
    const std::array<uint64_t, 5> note = {kOldIncarnation, 5, 3, 0,
                                          mix(mix(mix(kOldIncarnation, 5), 3), 0) | 1};
    const auto file = disk_.open(fmt::format("transfers/turns/{:016x}", hash_));
    ASSERT_TRUE((*file)->write(0, std::as_bytes(std::span(note))));
  }

  bool allows(uint64_t serial) {
    files::Turn turn;
    turn.set_incarnation(kOldIncarnation);
    turn.set_serial(serial);
    return *may_take_name(disk_, "model", turn, kIncarnation);
  }

  MemoryDisk disk_;
  const uint64_t hash_ = hash_of_name("model");
};

TEST_F(NoteOfTheFirstRelease, KeepsOnlyEarlierSendsOut) {
  EXPECT_FALSE(allows(4));
  EXPECT_TRUE(allows(6));
}

TEST_F(NoteOfTheFirstRelease, IsArchived) {
  ASSERT_TRUE(archive_note(disk_, hash_));
  ASSERT_TRUE(remove_note_if_archived(disk_, hash_));
  EXPECT_FALSE(allows(4));
}

TEST_F(NoteOfTheFirstRelease, GivesWayToTheNextNote) {
  ASSERT_TRUE(write_note(disk_, hash_, {kOldIncarnation, 8}));
  EXPECT_FALSE(allows(6));
}

}  // namespace
}  // namespace weft
