#include "daemon/clients/hole_filler.h"

#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <array>

#include "io/process.h"
#include "io/record_file.h"
#include "io/thread.h"

namespace weft::clients {

HoleFiller::HoleFiller(EventLoop& loop, std::function<void()> on_overdraft)
    : stop_(eventfd(0, EFD_CLOEXEC)),
      overdraft_watch_(loop, ledger_->overdrafts(),
                       [this, on_overdraft = std::move(on_overdraft)](uint32_t) {
                         eventfd_t count = 0;
                         eventfd_read(ledger_->overdrafts(), &count);
                         on_overdraft();
                       }),
      thread_(start_without_signals([this] { run(); })) {}

HoleFiller::~HoleFiller() {
  eventfd_write(stop_.get(), 1);
  thread_.join();
  ledger_->leave_holes_to_kernel();
}

// A restart of the machine frees all memory.
void HoleFiller::keep_count_in(const std::filesystem::path& path) {
  ledger_->keep_count_in(open_record_file(path, read_boot_id()));
  if (sees_holes()) return;
  ledger_->keep_loans_in(open_record_file(path.native() + ".presumed", read_boot_id()));
}

Result<HoleFiller::Adopted> HoleFiller::adopt(std::shared_ptr<ClientMemory> memory, int descriptor,
                                              UserId share) {
  ClientMemory* const address = memory.get();
  const auto base = reinterpret_cast<uint64_t>(memory->base());
  const auto file = ledger_->add_mapping(base, descriptor, share);
  if (!file) return file.error();
  auto release = [ledger = ledger_, base, owner = std::move(memory)](ClientMemory*) {
    ledger->remove_mapping(base);
  };
  Adopted adopted{{address, std::move(release)},
                  std::make_shared<Loans>(ledger_, address->base(), *file)};
  // These are touched without being named in a request.
  const Loans::Bytes first_slots(address->base(),
                                 SlotTable::kSlotsOffset + kFileSlots * sizeof(Slot));
  if (Status taken = adopted.loans->take({first_slots}); !taken) return taken.error();
  return adopted;
}

void HoleFiller::run() {
  std::array<pollfd, 3> awaited{
      {{stop_.get(), POLLIN, 0}, {ledger_->ends(), POLLIN, 0}, {ledger_->faults(), POLLIN, 0}}};
  while (awaited[0].revents == 0) {
    if (poll(awaited.data(), awaited.size(), -1) < 0) continue;
    if (awaited[1].revents != 0) ledger_->note_ends();
    uffd_msg message{};
    if (read(ledger_->faults(), &message, sizeof message) > 0) fill(message.arg.pagefault.address);
  }
}

// The kernel stops at the first page that is no hole, so nothing is ever overwritten.
void HoleFiller::fill(uint64_t address) {
  const auto page_bytes = static_cast<uint64_t>(getpagesize());
  const uint64_t page = address / page_bytes * page_bytes;
  const uint64_t end = ledger_->charge(page);
  uffdio_zeropage zeros{.range = {page, end - page}};
  if (end != 0 && ioctl(ledger_->faults(), UFFDIO_ZEROPAGE, &zeros) == 0) return;
  uffdio_range waiting{page, page_bytes};
  ioctl(ledger_->faults(), UFFDIO_WAKE, &waiting);
}

}  // namespace weft::clients
