// What Python sees of the backend.

#include <pybind11/chrono.h>
#include <torch/csrc/utils/pybind.h>

#include <torch/csrc/distributed/c10d/ProcessGroup.hpp>

#include "backend.h"
#include "interpreter.h"

namespace weft::pytorch {
namespace {

// PyTorch's own group in all but its name, which in logs and errors would be "custom".
class NamedGroup final : public c10d::ProcessGroup {
 public:
  using ProcessGroup::ProcessGroup;
  const std::string getBackendName() const override { return "weft"; }
};

// A connection, while its process meets the other ranks.
class Client {
 public:
  Client(const std::string& socket, Seconds timeout)
      : connection_(connect(socket, timeout)), timeout_(timeout) {}

  int host() const { return weft_host(connection_.get()); }

  pybind11::bytes draw_group_id() const {
    weft_group_id id;
    check(weft_draw_group_id(connection_.get(), &id));
    return {reinterpret_cast<const char*>(id.bytes), sizeof id.bytes};
  }

  c10::intrusive_ptr<Backend> join(const std::string& bytes, int rank,
                                   std::vector<int> hosts) const {
    weft_group_id id;
    require(bytes.size() == sizeof id.bytes, "a group id has ", sizeof id.bytes, " bytes");
    std::ranges::copy(bytes, id.bytes);
    return c10::make_intrusive<Backend>(
        Group::join(connection_, id, rank, std::move(hosts), timeout_));
  }

 private:
  Connection connection_;
  Seconds timeout_;
};

}  // namespace

PYBIND11_MODULE(_weft_c10d, module) {
  using WithoutGil = pybind11::call_guard<pybind11::gil_scoped_release>;
  interpreter::register_errors();

  pybind11::class_<Backend, c10::intrusive_ptr<Backend>>(
      module, "Backend", pybind11::module_::import("torch._C._distributed_c10d").attr("Backend"))
      .def_property_readonly("options", &Backend::getBackendOptions);

  pybind11::class_<Client>(module, "Client")
      .def_property_readonly("host", &Client::host)
      .def("draw_group_id", &Client::draw_group_id)
      .def("join", &Client::join, WithoutGil());

  module.def(
      "connect", [](const std::string& socket, Seconds timeout) { return Client(socket, timeout); },
      WithoutGil());
  module.def("named_group",
             [](c10::intrusive_ptr<c10d::Store> store, int rank,
                int size) -> c10::intrusive_ptr<c10d::ProcessGroup> {
               return c10::make_intrusive<NamedGroup>(std::move(store), rank, size);
             });
  module.def("close_all", &Group::close_all, WithoutGil());
}

}  // namespace weft::pytorch
