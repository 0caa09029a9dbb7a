#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "lab/sim/task.h"

namespace weft::soak {

// One thing that an application asks for, or that an operator does to a disk.
struct FileStep {
  enum Kind : uint8_t {
    // Requests, which take time. The next step of their script waits for the outcome.
    kSend,
    kAsk,
    kCancel,

    // What is done to the name.
    kBlock,  // A folder is made there, so that no file can be renamed to it.
    kUnblock,
    kMoveAway,

    kAge,  // The receiver's own files become old enough to be collected.

    // What is done to the daemons' own files.
    kRemove,
    kRemoveFolder,
    kTruncate,
    kDamage,
    kReplace,  // By another file of the same size.
    kCopy,     // It is replaced by an exact copy, as a restore from a backup would do.
  };
  enum Target : uint8_t { kPartialFile, kRecord, kSendersJournal, kTurnNotes, kArchive };

  Kind kind = kSend;
  int version = 0;  // An index into SharedName::versions.
  Duration pause{};
  Duration timeout{};  // Of a request.
  Target target = kPartialFile;
  double share = 0;  // How far into a file it is cut or damaged.

  bool is_request() const { return kind < kBlock; }
  bool is_tampering() const { return kind >= kRemove; }

  // Notes and the archive are not named after transfers.
  bool hits_whole_folder() const { return kind == kRemoveFolder || target >= kTurnNotes; }
};

// Steps that one person or program takes in order. Scripts run side by side.
using FileScript = std::vector<FileStep>;

// A name on one receiver, to which several different files are sent while operators interfere.
struct SharedName {
  HostId receiver = 0;
  std::string name;

  // Durable tasks with different bytes. Two of one sender may wrongly have the same identity.
  std::vector<sim::Task> versions;

  std::vector<FileScript> fault_phase;
  FileScript
      recovery_phase;  // Its last request sends the last version, which nothing else has touched.

  HostId sender_of(int version) const { return versions[version].roster->host_of(0); }
  bool share_identity(int one, int other) const {
    return sender_of(one) == sender_of(other) && versions[one].id == versions[other].id;
  }
  std::string path() const { return sim::received_name(versions.front()); }
};

// What a step is counted as, such as "truncate a partial file".
std::string kind_of(const FileStep& step);

std::string describe(const SharedName& name, const FileStep& step);
std::string describe(const SharedName& name, Duration round_trip);

}  // namespace weft::soak
