#pragma once

#include <memory>

#include "daemon/native/native_nic.h"
#include "lab/testbed/nodes/ports.h"

namespace weft {

// The testbed's NIC where switches are not processes: the product's own, with the meters that are
// taken where packets leave a host.
class MeteredNic final : public Nic {
 public:
  MeteredNic(std::unique_ptr<NativeNic> nic, Ports& ports) : nic_(std::move(nic)), ports_(ports) {}

  void receive(const Receiver& receiver) override {
    nic_->receive(receiver);
    ports_.set_native_discards(nic_->discards());
  }

  Instant next_start(Instant ready_at) const override { return nic_->next_start(ready_at); }

  void send(const Packet& packet, Instant start) override {
    ports_.links().note_departure(packet, nic_->next_departure());
    nic_->send(packet, start);
  }

  Instant flush() override { return nic_->flush(); }
  int packets_per_message() const override { return nic_->packets_per_message(); }
  Discards discards() const override { return nic_->discards(); }

 private:
  std::unique_ptr<NativeNic> nic_;
  Ports& ports_;
};

}  // namespace weft
