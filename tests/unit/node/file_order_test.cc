// Of the sends to one name, an earlier one never replaces the file of a later one.

#include "unit/node/file_transfer.h"

#include <gmock/gmock.h>

namespace weft::file_order_test {
namespace {

using testing::HasSubstr;

class FileOrder : public FileTransfer {
 protected:
  FileRequest another(TransferId id, uint64_t size) {
    FileRequest request = request_;
    request.id = id;
    request.source = "/source" + std::to_string(id);
    disk(kSender).put_source(request.source, Contents::patterned(size, id));
    return request;
  }

  bool holds(TransferId id) {
    return received() != nullptr && *received() == Contents::patterned(received()->size(), id);
  }

  // Returns the disk that would resume it.
  MemoryDisk::Snapshot lose_the_sender() {
    kill(kSender);
    MemoryDisk::Snapshot old = disk(kSender).snapshot();
    disk(kSender).wipe();
    start(kSender);
    return old;
  }

  void bring_back(HostId id, const MemoryDisk::Snapshot& old) {
    kill(id);
    disk(id).restore(old);
    start(id);
  }

  // Runs until a whole file has announced itself in the name's note, which is before its rename.
  void run_until_announced() {
    const auto note = [this] {
      const std::vector<std::string> paths = disk(kReceiver).paths_under("transfers/turns/");
      return paths.empty() ? 0 : disk(kReceiver).find(paths.front())->size();
    };
    run_until([&, before = note()] { return note() != before; });
  }

  // Cuts the power as a file of `size` bytes gets the name. If the rename survives, consumes that
  // file and returns true.
  bool cut_power_at_rename(uint64_t size) {
    const auto is_there = [&] {
      return has_appeared() && disk(kReceiver).find(kReceivedName)->size() == size;
    };
    run_until(is_there);
    cut_power(kReceiver);
    const bool was_kept = is_there();
    if (was_kept) disk(kReceiver).remove_from_outside(kReceivedName);
    start(kReceiver);
    return was_kept;
  }
};

TEST_F(FileOrder, SendsThatWaitForTheReceiverTogetherKeepTheOrderOfTheirCalls) {
  for (Duration apart{}; apart < 2ms; apart += 170us) {
    kill(kReceiver);
    const TransferId last = request_.id += 2;
    ASSERT_TRUE(sender().send(another(last + 1, 1000), now_));
    run_for(apart);
    ASSERT_TRUE(sender().send(another(last, 1000), now_));
    run_for(3ms);
    start(kReceiver);
    for (const FileCompletion& each : {finish(), finish()})
      EXPECT_TRUE(each.status || each.id != last);
    ASSERT_TRUE(holds(last)) << to_seconds(apart) << " s apart";
  }
}

TEST_F(FileOrder, ASendThatIsRepeatedToADaemonWithoutItsJournalKeepsItsTurn) {
  FileRequest first = another(1, 40 * kMegabyte);
  first.note_receiver_key = [&](HostKey key) { first.receiver_key = key; };
  first.note_turn = [&](const std::string& turn) { first.turn = turn; };
  ASSERT_TRUE(sender().send(first, now_));
  run_until([&] { return !first.turn.empty(); });
  lose_the_sender();
  ASSERT_TRUE(send(another(2, 1000)).status);
  EXPECT_FALSE(send(first).status);
  EXPECT_TRUE(holds(2));
}

TEST_F(FileOrder, TheLaterOfTwoIsSavedHoweverOftenTheReceiverRestarts) {
  for (const TransferId id : {1, 2}) {
    ASSERT_TRUE(sender().send(another(id, id * 40 * kMegabyte), now_));
    run_until([&] { return sender().progress(id)->phase == FilePhase::kSending; });
    restart(kReceiver);
  }
  for (const FileCompletion& each : {finish(), finish()}) EXPECT_TRUE(each.status) << each.id;
  EXPECT_TRUE(holds(2));
}

// The cut must not keep the second's note and undo the first's rename: nothing would then account
// for the file under the name.
TEST_F(FileOrder, TheLastIsSavedAfterAPowerCutBetweenTwoRenames) {
  for (TransferId id = 10; id < 600; id += 10) {
    // The file that the name has is one that none of the later sends has seen.
    for (const TransferId each : {0, 1, 2}) {
      ASSERT_TRUE(sender().send(another(id + each, each == 0 ? 1000 : 8 * kMegabyte + each), now_));
    }
    run_until([&] { return holds(id); });
    run_until([&] { return disk(kReceiver).find(kReceivedName)->size() != 1000; });
    run_for(id % 200 * 1us);
    cut_power(kReceiver);
    start(kReceiver);
    for (const FileCompletion& each : {finish(), finish(), finish()}) {
      ASSERT_TRUE(each.status || each.id != id + 2) << id << ": " << each.status.error().message;
    }
    ASSERT_TRUE(holds(id + 2)) << id;
  }
}

TEST_F(FileOrder, SendsBehindOthersTimeOutTogetherAndNameTheReceiver) {
  kill(kReceiver);
  const Instant began = now_;
  for (const TransferId id : {1, 2, 3}) ASSERT_TRUE(sender().send(another(id, 1000), now_));
  for (int count = 0; count < 3; ++count) EXPECT_EQ(finish().status.error().culprit, kReceiver);
  EXPECT_LT(now_ - began, request_.timeout * 5 / 4);
}

TEST_F(FileOrder, ASenderThatComesBackLeavesANewerFileAlone) {
  for (Duration after{}; after < 1500us; after += 50us) {
    request_.id += 2;
    begin(4 * kMegabyte);
    run_for(after);
    const MemoryDisk::Snapshot old = lose_the_sender();
    ASSERT_TRUE(send(another(request_.id + 1, kMegabyte)).status);
    bring_back(kSender, old);
    run_for(5ms);
    ASSERT_TRUE(holds(request_.id + 1)) << "lost after " << to_seconds(after) << " s";
  }
}

TEST_F(FileOrder, ItHoldsWhateverDiskTheReceiverComesBackWith) {
  const MemoryDisk::Snapshot empty;
  ASSERT_TRUE(send(another(100, kMegabyte)).status);
  const MemoryDisk::Snapshot early = disk(kReceiver).snapshot();
  for (const MemoryDisk::Snapshot& receivers_disk : {early, empty}) {
    request_.id += 2;
    begin(40 * kMegabyte);
    run_for(1ms);
    const MemoryDisk::Snapshot old = lose_the_sender();
    bring_back(kReceiver, receivers_disk);
    ASSERT_TRUE(send(another(request_.id + 1, kMegabyte)).status);
    restart(kReceiver);
    bring_back(kSender, old);
    const Status status = finish().status;
    ASSERT_FALSE(status);
    EXPECT_THAT(status.error().message, HasSubstr("a newer file has taken its name"));
    EXPECT_TRUE(holds(request_.id + 1));
  }
}

TEST_F(FileOrder, ItHoldsIfTheReceiversBookkeepingIsRemoved) {
  begin(40 * kMegabyte);
  run_until_saved(kMegabyte);
  const MemoryDisk::Snapshot old = lose_the_sender();
  ASSERT_TRUE(send(another(100, kMegabyte)).status);
  run_for(300ms);
  for (const auto& [name, contents] : disk(kReceiver).snapshot()) {
    if (!name.starts_with("transfers/")) continue;
    ASSERT_TRUE(disk(kReceiver).remove(name));
  }
  bring_back(kSender, old);
  EXPECT_FALSE(finish().status);
  EXPECT_TRUE(holds(100));
}

// Each bit of `mask` says whether the receiver restarts at one point, or collects its garbage.
TEST_F(FileOrder, ItHoldsAfterTheLaterFileIsConsumedHoweverOftenTheReceiverRestarts) {
  for (int mask = 0; mask < 16; ++mask) {
    request_.id += 2;
    begin(40 * kMegabyte);
    run_for(1ms);
    const MemoryDisk::Snapshot old = lose_the_sender();
    if ((mask & 1) != 0) restart(kReceiver);
    ASSERT_TRUE(send(another(request_.id + 1, kMegabyte)).status);
    disk(kReceiver).remove_from_outside(kReceivedName);
    if ((mask & 2) != 0) restart(kReceiver);
    if ((mask & 4) != 0) {
      cut_power(kReceiver);
      start(kReceiver);
    }
    if ((mask & 8) != 0) collect_records();
    bring_back(kSender, old);
    const Status status = finish().status;
    ASSERT_FALSE(has_appeared()) << "mask " << mask;
    ASSERT_FALSE(status);
    EXPECT_EQ(status.error().code, ErrorCode::kAborted);
  }
}

TEST_F(FileOrder, ItHoldsForASendThatFindsItsBytesUnderTheName) {
  for (const bool is_put_by_a_send : {true, false}) {
    const TransferId first = request_.id += 3;
    const FileRequest equal = another(first, 40 * kMegabyte);
    const FileRequest earlier = another(first + 1, 40 * kMegabyte);
    FileRequest later = equal;
    later.id = first + 2;
    const auto interrupt = [this](const FileRequest& request) {
      EXPECT_TRUE(sender().send(request, now_));
      run_for(1ms);
      return lose_the_sender();
    };
    const auto resume = [this](const MemoryDisk::Snapshot& old) {
      bring_back(kSender, old);
      return finish().status;
    };
    const MemoryDisk::Snapshot with_equal = interrupt(equal);
    const MemoryDisk::Snapshot with_earlier = interrupt(earlier);
    if (is_put_by_a_send) restart(kReceiver);
    const MemoryDisk::Snapshot with_later = interrupt(later);
    restart(kReceiver);

    ASSERT_TRUE(resume(with_equal));
    if (!is_put_by_a_send) {
      const Contents copy = *received();
      disk(kReceiver).remove_from_outside(kReceivedName);
      disk(kReceiver).create_from_outside(kReceivedName, copy);
    }
    const bool is_later_saved = resume(with_later).ok();
    if (!is_put_by_a_send) disk(kReceiver).remove_from_outside(kReceivedName);
    EXPECT_NE(resume(with_earlier).ok(), is_later_saved) << is_put_by_a_send;
  }
}

TEST_F(FileOrder, ItHoldsIfEqualBytesAreConsumedWhileTheLaterSendHashesThem) {
  const auto interrupt = [this](TransferId id, uint64_t size) {
    acknowledged_ = 0;
    EXPECT_TRUE(sender().send(another(id, size), now_));
    run_until_saved(1);
    return lose_the_sender();
  };
  const MemoryDisk::Snapshot with_earlier = interrupt(1, 40 * kMegabyte);
  const MemoryDisk::Snapshot with_later = interrupt(2, 800 * kMegabyte);
  restart(kReceiver);
  disk(kReceiver).create_from_outside(kReceivedName, Contents::patterned(800 * kMegabyte, 2));
  bring_back(kSender, with_later);
  run_for(10ms);  // A quarter of the hashing.
  disk(kReceiver).remove_from_outside(kReceivedName);

  bring_back(kSender, with_earlier);
  EXPECT_FALSE(finish().status);
  bring_back(kSender, with_later);
  EXPECT_TRUE(finish().status);
  EXPECT_FALSE(has_appeared());
}

// Each cut keeps or loses every unsynced change by chance, so some keep nothing but the rename.
TEST_F(FileOrder, ItHoldsIfThePowerFailsAsTheLaterFileIsRenamed) {
  int renames_kept = 0;
  for (int cut = 0; cut < 32; ++cut) {
    request_.id += 2;
    begin(10 * kMegabyte);
    run_for(1ms);
    const MemoryDisk::Snapshot old = lose_the_sender();
    ASSERT_TRUE(sender().send(another(request_.id + 1, kMegabyte), now_));
    run_until([&] { return has_appeared(); });
    cut_power(kReceiver);
    lose_the_sender();
    const bool was_kept = has_appeared();
    if (was_kept) disk(kReceiver).remove_from_outside(kReceivedName);
    start(kReceiver);
    if (!was_kept) continue;
    ++renames_kept;
    bring_back(kSender, old);
    EXPECT_FALSE(finish().status) << "cut " << cut;
    ASSERT_FALSE(has_appeared()) << "cut " << cut;
  }
  EXPECT_GT(renames_kept, 4);
}

// The first of three replaces an old file just after the last has announced its turn.
TEST_F(FileOrder, ItHoldsIfThePowerFailsAmongThreeSendsThatOverlap) {
  const auto size_under_name = [&] {
    return has_appeared() ? disk(kReceiver).find(kReceivedName)->size() : 0;
  };
  int renames_kept = 0;
  TransferId id = 100;
  for (Duration lead = 300us; lead <= 800us; lead += 100us) {
    for (uint64_t last_size = 256 << 10; last_size < 5 * kMegabyte; last_size += 128 << 10) {
      for (const HostId each : {kSender, kReceiver}) bring_back(each, {});
      ASSERT_TRUE(send(another(++id, 1000)).status);
      ASSERT_TRUE(sender().send(another(++id, 10 * kMegabyte + 1), now_));
      run_for(1ms);
      ASSERT_TRUE(sender().send(another(++id, 30 * kMegabyte + 2), now_));
      run_for(lead);
      ASSERT_TRUE(sender().send(another(++id, last_size), now_));
      run_until([&] { return size_under_name() == last_size; });
      kill(kSender);
      cut_power(kReceiver);
      if (size_under_name() != last_size) continue;
      ++renames_kept;
      disk(kReceiver).remove_from_outside(kReceivedName);
      for (const HostId each : {kReceiver, kSender}) start(each);
      run_for(30ms);
      ASSERT_FALSE(has_appeared()) << "after a last file of " << last_size << " bytes";
    }
  }
  EXPECT_GT(renames_kept, 50);
}

// Both sends found the same old file. The earlier has announced itself, but never renamed.
TEST_F(FileOrder, ItHoldsIfThePowerFailsBetweenTurnsOfTwoPastIncarnations) {
  int renames_kept = 0;
  TransferId id = 100;
  for (int cut = 0; cut < 32; ++cut) {
    for (const HostId each : {kSender, kReceiver}) bring_back(each, {});
    ASSERT_TRUE(send(another(++id, 1000)).status);
    ASSERT_TRUE(sender().send(another(++id, 10 * kMegabyte + 1), now_));
    run_for(1ms);
    const MemoryDisk::Snapshot earlier = lose_the_sender();
    restart(kReceiver);
    ASSERT_TRUE(sender().send(another(++id, 10 * kMegabyte), now_));
    run_for(1ms);
    const MemoryDisk::Snapshot later = lose_the_sender();
    bring_back(kSender, earlier);
    run_until_announced();
    restart(kReceiver);
    bring_back(kSender, later);
    if (!cut_power_at_rename(10 * kMegabyte)) continue;
    ++renames_kept;
    bring_back(kSender, earlier);
    EXPECT_FALSE(finish().status) << "cut " << cut;
    ASSERT_FALSE(has_appeared()) << "cut " << cut;
  }
  EXPECT_GT(renames_kept, 4);
}

// A stranger's file keeps the later send from announcing itself, and is gone by its rename.
TEST_F(FileOrder, ItHoldsIfTheNameComesFreeWhileTheLaterFileIsSealed) {
  for (Duration stay{}; stay < 1500us; stay += 10us) {
    for (const HostId each : {kSender, kReceiver}) bring_back(each, {});
    begin(10 * kMegabyte);
    run_for(1ms);
    const MemoryDisk::Snapshot old = lose_the_sender();
    ASSERT_TRUE(sender().send(another(100, kMegabyte), now_));
    run_until([&] { return receivers_files("transfers/partial").size() == 2; });
    disk(kReceiver).create_from_outside(kReceivedName, Contents::patterned(10, 0));
    run_for(stay);
    disk(kReceiver).remove_from_outside(kReceivedName);
    bool has_ended = false;
    run_until(
        [&] { return has_appeared() || (has_ended = sender().take_completion().has_value()); });
    if (has_ended || !cut_power_at_rename(kMegabyte)) continue;
    bring_back(kSender, old);
    EXPECT_FALSE(finish().status);
    ASSERT_FALSE(has_appeared()) << "after " << to_seconds(stay) << " s";
  }
}

TEST_F(FileOrder, ALaterSendThatIsCancelledKeepsNoEarlierOneOut) {
  int cancelled = 0;
  for (Duration after{}; after < 2ms; after += 50us) {
    for (const HostId each : {kSender, kReceiver}) bring_back(each, {});
    begin(60 * kMegabyte);
    run_for(1ms);
    ASSERT_TRUE(sender().send(another(100, kMegabyte), now_));
    run_for(after);
    ASSERT_TRUE(
        sender().send({.id = 100, .receiver = kReceiver, .action = FileAction::kCancel}, now_));
    std::map<std::pair<TransferId, FileAction>, FileCompletion> ends;
    while (ends.size() < 3) {
      const FileCompletion end = finish();
      ends[{end.id, end.action}] = end;
    }
    const bool was_cancelled = ends[{100, FileAction::kCancel}].progress.phase != FilePhase::kSaved;
    cancelled += was_cancelled;
    ASSERT_EQ((ends[{request_.id, FileAction::kSend}].status.ok()), was_cancelled)
        << "cancelled after " << to_seconds(after) << " s";
  }
  EXPECT_GT(cancelled, 4);
}

TEST_F(FileOrder, ManySendsThatAreWholeAtOnceAllEndAndTheLastHasTheName) {
  constexpr TransferId kSends = 20;
  ASSERT_TRUE(send(another(100, 1000)).status);  // Until the hosts are ready, sends have no order.
  for (TransferId id = 1; id <= kSends; ++id) {
    ASSERT_TRUE(sender().send(another(id, 1000), now_));
    run_for(20us);
  }
  for (TransferId ended = 0; ended < kSends; ++ended) {
    const Status status = finish().status;
    EXPECT_TRUE(status || status.error().code == ErrorCode::kAborted);
  }
  EXPECT_TRUE(holds(kSends));
}

TEST_F(FileOrder, ALaterSendOutlivesRestartsThoughAnEarlierFileWasConsumed) {
  for (const Duration age : {0h, 25h}) {
    request_.id += 2;
    ASSERT_TRUE(send(another(request_.id + 1, kMegabyte)).status);
    disk(kReceiver).remove_from_outside(kReceivedName);
    restart(kReceiver);
    begin(40 * kMegabyte);
    run_for(1ms);
    for (int sweep = 0; sweep < 2; ++sweep) sweep_after(age);
    expect_delivery();
  }
}

TEST_F(FileOrder, ARetryKeepsTheTurnOfItsIdentity) {
  begin(40 * kMegabyte);
  run_until_saved(kMegabyte);
  kill(kReceiver);
  ASSERT_FALSE(finish().status);
  start(kReceiver);
  ASSERT_TRUE(send(another(100, kMegabyte)).status);
  EXPECT_FALSE(send(request_).status);
  EXPECT_TRUE(holds(100));
  EXPECT_THAT(receivers_files("transfers/partial"), testing::IsEmpty());
}

TEST_F(FileOrder, AFailedSendThatLeftNoRecordIsNewWhenTheApplicationSendsItAgain) {
  kill(kReceiver);
  begin(kMegabyte);
  ASSERT_FALSE(finish().status);
  start(kReceiver);
  ASSERT_TRUE(send(another(100, kMegabyte)).status);
  restart(kSender);
  run_for(300ms);
  ASSERT_TRUE(holds(100)) << "the failed send went on by itself";
  EXPECT_TRUE(send(request_).status);
  EXPECT_FALSE(holds(100));
}

TEST_F(FileOrder, OfTwoSendsThatOverlapTheLaterWinsWhicheverEndsFirst) {
  TransferId id = 100;
  for (const uint64_t earlier_size : {kMegabyte, 40 * kMegabyte}) {
    ASSERT_TRUE(sender().send(another(++id, earlier_size), now_));
    run_for(100us);
    ASSERT_TRUE(sender().send(another(++id, 10 * kMegabyte), now_));
    EXPECT_TRUE(finish().status);
    EXPECT_EQ(finish().status.ok(), earlier_size == kMegabyte);
    EXPECT_TRUE(holds(id));
  }
}

TEST_F(FileOrder, AResumedSendStillReplacesAnOlderFile) {
  ASSERT_TRUE(send(another(100, kMegabyte)).status);
  begin(40 * kMegabyte);
  run_for(1ms);
  for (const HostId id : {kSender, kReceiver}) cut_power(id);
  for (const HostId id : {kSender, kReceiver}) start(id);
  expect_delivery();
}

}  // namespace
}  // namespace weft::file_order_test
