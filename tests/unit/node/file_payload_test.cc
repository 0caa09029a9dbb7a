// Files between hosts whose cluster files give different payloads.

#include "unit/node/file_transfer.h"

namespace weft::file_payload_test {
namespace {

class FilePayloads : public FileTransfer, public testing::WithParamInterface<uint64_t> {
 protected:
  FilePayloads() {
    Settings other = settings_;
    other.payload_bytes = 24576;
    start_with(other, kReceiver);
  }
};

TEST_P(FilePayloads, ASendEndsWithAMismatch) {
  begin(GetParam());
  const Status status = finish().status;
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kMismatch) << status.error().message;
}

TEST_P(FilePayloads, ASendGoesOnIfTheyAreMadeAlikeInTime) {
  begin(GetParam());
  run_for(request_.timeout / 2);
  restart(kReceiver);
  expect_delivery();
}

// Both payloads cut the first into two packets.
INSTANTIATE_TEST_SUITE_P(, FilePayloads, testing::Values(40'000, kMegabyte));

}  // namespace
}  // namespace weft::file_payload_test
