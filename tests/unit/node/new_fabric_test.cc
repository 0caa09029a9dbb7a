// A fabric is made anew on machines whose disks the last one has used.

#include "core/files/outgoing_file.h"
#include "core/files/receiver_layout.h"
#include "unit/node/file_transfer.h"

namespace weft::new_fabric_test {
namespace {

class NewFabricTest : public FileTransfer {
 protected:
  void start_fabric(uint64_t id) {
    for (const HostId host : {kSender, kReceiver}) kill(host);
    settings_.fabric_id = id;
    for (const HostId host : {kSender, kReceiver}) start(host);
  }

  void interrupt_a_send_in(uint64_t id) {
    start_fabric(id);
    begin(8 * kMegabyte);
    run_until([this] { return !receivers_files(kPartialFolder).empty(); });
    ASSERT_FALSE(has_appeared());
  }
};

TEST_F(NewFabricTest, ItResumesNoSendOfTheLast) {
  interrupt_a_send_in(1);
  start_fabric(2);
  run_for(40ms);
  EXPECT_FALSE(has_appeared());
  EXPECT_TRUE(disk(kSender).list(kSendingFolder)->empty());
}

TEST_F(NewFabricTest, AHostThatStillRunsAsTheLastIsGivenNoFile) {
  start_fabric(1);
  kill(kSender);
  settings_.fabric_id = 2;
  start(kSender);
  begin(kMegabyte);
  run_for(40ms);
  EXPECT_FALSE(has_appeared());
}

TEST_F(NewFabricTest, TheSameFabricDoes) {
  interrupt_a_send_in(1);
  start_fabric(1);
  run_for(40ms);
  EXPECT_TRUE(has_appeared());
}

}  // namespace
}  // namespace weft::new_fabric_test
