// What Python sees of the backend.

#include <pybind11/chrono.h>
#include <torch/csrc/utils/pybind.h>

#include <torch/csrc/distributed/c10d/ProcessGroup.hpp>

#include "backend.h"
#include "callbacks.h"
#include "interpreter.h"
#include "lazy_signs.h"

namespace weft::pytorch {
namespace {

// PyTorch's own group in all but its name, which in logs and errors would be "custom".
class NamedGroup final : public c10d::ProcessGroup {
 public:
  using ProcessGroup::ProcessGroup;
  const std::string getBackendName() const override { return "weft"; }
};

template <typename Plain>
pybind11::bytes to_bytes(const Plain& value) {
  return {reinterpret_cast<const char*>(value.bytes), sizeof value.bytes};
}

template <typename Plain>
Plain from_bytes(const std::string& bytes) {
  Plain value;
  require(bytes.size() == sizeof value.bytes, "expected ", sizeof value.bytes, " bytes, not ",
          bytes.size());
  std::ranges::copy(bytes, value.bytes);
  return value;
}

// A connection, while its process meets the other ranks.
class Client {
 public:
  Client(const std::string& socket, Timeouts timeouts)
      : socket_(socket), connection_(connect(socket, timeouts)), timeouts_(timeouts) {}

  int host() const { return weft_host(connection_.get()); }

  weft_group_id draw_group_id() const {
    weft_group_id id;
    check(weft_draw_group_id(connection_.get(), &id));
    return id;
  }

  c10::intrusive_ptr<Backend> join(const std::string& id, int rank,
                                   const std::vector<int>& hosts) const {
    return form(from_bytes<weft_group_id>(id), rank, hosts);
  }

  c10::intrusive_ptr<Backend> await_reconfiguring(int rank, int size) const {
    auto backend = form(draw_group_id(), 0, {host()});
    backend->await_reconfiguring(rank, size);
    return backend;
  }

 private:
  c10::intrusive_ptr<Backend> form(const weft_group_id& id, int rank,
                                   const std::vector<int>& hosts) const {
    return c10::make_intrusive<Backend>(
        Group::join(connection_, socket_, id, rank, hosts, timeouts_), socket_);
  }

  std::string socket_;
  Connection connection_;
  Timeouts timeouts_;
};

pybind11::bytes admit(Backend& backend, const std::vector<std::string>& offered) {
  std::vector<weft_ticket> tickets;
  for (const std::string& each : offered) tickets.push_back(from_bytes<weft_ticket>(each));
  std::string invitation;
  interpreter::without_gil([&] { invitation = backend.admit(tickets); });
  return invitation;
}

// Each by its serial, whether it is a message, and then its peer, which may be kAnyRank.
std::vector<std::tuple<uint64_t, bool, int>> list_awaited_calls(Backend& backend) {
  std::vector<std::tuple<uint64_t, bool, int>> calls;
  for (const std::shared_ptr<Task>& task : backend.group()->awaited()) {
    const auto [route, serial] = task->place();
    calls.emplace_back(serial, task->is_message(), task->is_launched() ? task->peer() : route.peer);
  }
  return calls;
}

}  // namespace

PYBIND11_MODULE(_weft_c10d, module) {
  using WithoutGil = pybind11::call_guard<pybind11::gil_scoped_release>;
  interpreter::register_errors();
  receive_lazy_tensors_uncopied();

  pybind11::class_<Backend, c10::intrusive_ptr<Backend>>(
      module, "Backend", pybind11::module_::import("torch._C._distributed_c10d").attr("Backend"))
      .def_property_readonly("options", &Backend::getBackendOptions)
      .def_property_readonly("hosts", [](Backend& self) { return self.group()->hosts(); })
      .def(
          "raise_if_failed", [](Backend& self) { self.group()->throw_if_failed(); }, WithoutGil())
      .def("has_noted_call", [](Backend& self) { return self.group()->has_noted_call(); })
      .def(
          "is_idle", [](Backend& self) { return self.group()->is_idle(); }, WithoutGil())
      .def("list_awaited_calls", &list_awaited_calls, WithoutGil())
      .def("await_callbacks", [](Backend& self) { await_turn(*self.group(), {}); })
      .def(
          "subset",
          [](Backend& self, const std::vector<int>& ranks, std::chrono::milliseconds timeout) {
            return self.split(
                nullptr, ranks,
                c10::make_intrusive<Backend::Options>(self.getBackendName(), timeout));
          },
          WithoutGil())
      .def(
          "has_left", [](Backend& self, int rank) { return self.group()->has_left(rank); },
          WithoutGil())
      .def(
          "allocate_tensor",
          [](Backend& self, int64_t size, at::ScalarType dtype, c10::Device device) {
            return self.allocate(size, at::dtype(dtype).device(device));
          },
          pybind11::arg("size"), pybind11::kw_only(), pybind11::arg("dtype"),
          pybind11::arg("device"))
      // For ranks that stay out of a new group. NCCL needs them to form it, and Weft does not.
      .def("perform_nocolor_split", [](Backend&, const c10::Device&) {})
      .def("go_on_with_survivors", &Backend::go_on_with_survivors, WithoutGil())
      .def("draw_ticket", [](Backend& self) { return to_bytes(self.draw_ticket()); })
      .def("admit", &admit)
      .def("accept", &Backend::accept, WithoutGil());

  pybind11::class_<Client>(module, "Client")
      .def_property_readonly("host", &Client::host)
      .def("draw_group_id", [](Client& self) { return to_bytes(self.draw_group_id()); })
      .def("await_reconfiguring", &Client::await_reconfiguring, WithoutGil())
      .def("join", &Client::join, WithoutGil());

  module.def(
      "connect",
      [](const std::string& socket, Seconds timeout, Seconds unreachable_timeout) {
        return Client(socket, {timeout, unreachable_timeout});
      },
      WithoutGil());
  module.def("named_group",
             [](c10::intrusive_ptr<c10d::Store> store, int rank,
                int size) -> c10::intrusive_ptr<c10d::ProcessGroup> {
               return c10::make_intrusive<NamedGroup>(std::move(store), rank, size);
             });
  module.def("end_profiler_events", &ProfilerEvent::end_all, WithoutGil());
  module.def("begin_noting_calls", &Group::begin_noting_calls);
  module.def("begin_recording", &Group::begin_recording, WithoutGil());
  module.def("end_recording", &Group::end_recording, pybind11::arg("awaits"), WithoutGil());
  module.def("close_all", &Group::close_all, WithoutGil());
}

}  // namespace weft::pytorch
