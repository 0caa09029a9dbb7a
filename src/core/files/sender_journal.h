#pragma once

#include <optional>
#include <string>

#include "core/files/failed_sends.h"
#include "core/files/file_request.h"
#include "core/files/messages.pb.h"

// What a sender keeps on its disk about one transfer, in this release or an earlier one.
namespace weft {

std::string journal_name(TransferId id);  // Of a DurableValue.

void set_place_of_source(files::SenderJournal& journal, const FileRequest& request);
files::SenderJournal journal_of(const FileRequest& request);
void set_digest(files::SenderJournal& journal, Digest digest);

// Zero stands for a digest that was not taken.
bool may_be_same(uint64_t digest, uint64_t other);

bool has_source_of(const files::SenderJournal& journal, const FileRequest& request);
bool is_of_another_fabric(const files::SenderJournal& journal, uint64_t fabric_id);
std::optional<HostKey> receiver_key_in(const files::SenderJournal& journal);
FailedSend failure_of(const files::SenderJournal& journal, Error error);

}  // namespace weft
