#include "interpreter.h"

#include <torch/csrc/utils/pybind.h>
#include <unistd.h>

#include <optional>

#include "error.h"

namespace weft::pytorch::interpreter {
namespace {

bool is_main_thread() {
  return gettid() == getpid() && !is_finalizing();
}

bool holds_gil() {
  return !is_finalizing() && PyGILState_Check() != 0;
}

template <typename Answer, typename... Arguments>
Answer ask(const char* question, const Arguments&... arguments) {
  const pybind11::gil_scoped_acquire gil;
  const pybind11::object callers = pybind11::module_::import("weft.torch_backend.callers");
  return callers.attr(question)(arguments...).template cast<Answer>();
}

void set_python_error(std::exception_ptr thrown) {
  try {
    std::rethrow_exception(std::move(thrown));
  } catch (const Error& failure) {
    const pybind11::object type = pybind11::module_::import("weft").attr(failure.name().c_str());
    failure.sign_receipts();
    PyErr_Format(type.ptr(), "%s", failure.message().c_str());
  }
}

}  // namespace

void register_errors() {
  pybind11::register_exception_translator(set_python_error);
}

std::exception_ptr for_caller(const std::exception_ptr& failure) {
  if (!failure || !holds_gil()) return failure;
  set_python_error(failure);
  return std::make_exception_ptr(pybind11::error_already_set());
}

void run_signal_handlers() {
  if (!is_main_thread()) return;
  const pybind11::gil_scoped_acquire gil;
  if (PyErr_CheckSignals() != 0) throw pybind11::error_already_set();
}

// It runs no bytecode, since that would run the other handlers too.
void raise_keyboard_interrupt() {
  if (!is_main_thread()) return;
  const pybind11::gil_scoped_acquire gil;
  const auto signal = pybind11::module_::import("_signal");
  const pybind11::object handler = signal.attr("getsignal")(signal.attr("SIGINT"));
  if (handler.is(signal.attr("default_int_handler")) && PyOS_InterruptOccurred() != 0) {
    PyErr_SetNone(PyExc_KeyboardInterrupt);
    throw pybind11::error_already_set();
  }
}

void without_gil(const std::function<void()>& wait) {
  std::optional<pybind11::gil_scoped_release> released;
  if (holds_gil()) released.emplace();
  wait();
}

void with_gil(const std::function<void()>& work) {
  if (is_finalizing()) return;
  const pybind11::gil_scoped_acquire gil;
  work();
}

bool callbacks_may_start_collectives() {
  return is_finalizing() || ask<bool>("callbacks_may_start_collectives");
}

Leaving how_to_leave() {
  if (is_finalizing()) return {};
  auto [error, seconds, leaves_all] =
      ask<std::tuple<std::optional<std::string>, double, bool>>("how_to_leave");
  return {std::move(error), seconds, leaves_all};
}

at::Tensor original_of(const at::Tensor& sparse) {
  const bool may_be_view = sparse.dense_dim() > 0 && sparse.size(-1) == 2 && !is_finalizing();
  return may_be_view ? ask<at::Tensor>("original_of", sparse) : sparse;
}

void note_new_ranks() {
  with_gil([] { ask<pybind11::none>("note_new_ranks"); });
}

void note_reordering(const std::string& handle, const std::vector<std::string>& handles,
                     const std::vector<int>& first_ranks) {
  with_gil([&] { ask<pybind11::none>("note_reordering", handle, handles, first_ranks); });
}

bool is_secondary_thread() {
  return gettid() != getpid() && PyGILState_GetThisThreadState() != nullptr;
}

bool is_finalizing() {
  return Py_IsInitialized() == 0;
}

}  // namespace weft::pytorch::interpreter
