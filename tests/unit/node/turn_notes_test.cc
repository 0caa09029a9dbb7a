#include "core/files/turn_notes.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <array>

#include "core/files/receiver_layout.h"
#include "core/files/turns.h"
#include "lab/sim/memory_disk.h"

namespace weft::turn_notes_test {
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

TEST(ArchivedNote, LetsALaterSendReplaceTheFileThatItTellsOf) {
  MemoryDisk disk;
  const files::Turn first = issue_turn(disk, "model", 1, 1);
  const files::Turn second = issue_turn(disk, "model", 1, 2);
  const FileFacts facts = *(*disk.open("partial"))->facts();
  const std::optional<TurnNote> note = *announce_turn(disk, facts, "model", first, 1);
  ASSERT_TRUE(note);
  ASSERT_EQ(*place_file(disk, "partial", facts, "model", *note), PlaceResult::kPlaced);

  ASSERT_TRUE(archive_note(disk, hash_of_name("model")));
  ASSERT_TRUE(remove_note_if_archived(disk, hash_of_name("model")));
  ASSERT_FALSE(*disk.exists(fmt::format("{}/{:016x}", kTurnsFolder, hash_of_name("model"))));
  EXPECT_TRUE(*may_take_name(disk, "model", second, 1));
  EXPECT_FALSE(*may_take_name(disk, "model", first, 1));
}

// Where stamps are coarse and inodes are used again, a later file can look like the one it found.
TEST(TurnNotes, KeepAnEarlierSendOutThoughTheFileLooksUnchanged) {
  MemoryDisk disk;
  disk.create_from_outside("received/model", Contents::patterned(10, 1));
  const files::Turn turn = issue_turn(disk, "model", 1, 1);
  const uint64_t other = turn.found() + 2;
  const auto is_kept_out_by = [&](const TurnNote& note, uint64_t incarnation) {
    return write_note(disk, hash_of_name("model"), note) &&
           !*may_take_name(disk, "model", turn, incarnation);
  };
  EXPECT_TRUE(is_kept_out_by({1, 2 * turn.serial(), turn.found(), other}, 1));
  EXPECT_TRUE(is_kept_out_by({2, 1, turn.found(), other}, 3));
  EXPECT_TRUE(is_kept_out_by({2, 2, other, turn.found()}, 3));  // This one never renamed.
}

}  // namespace
}  // namespace weft::turn_notes_test
