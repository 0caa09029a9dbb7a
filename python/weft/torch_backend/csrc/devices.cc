#include "devices.h"

#include <c10/core/Event.h>
#include <c10/core/StreamGuard.h>

#include <deque>
#include <iostream>

#include "cuda_streams.h"
#include "lazy_signs.h"

namespace weft::pytorch {
namespace {

// PyTorch keeps pinned memory for good, so a large tensor must not ask for as much.
constexpr int64_t kMostInPiece = 2 << 20;

// So that the device copies some while the processor copies another.
constexpr size_t kMostPiecesAtOnce = 4;

c10::Stream current_stream_on(c10::Device device) {
  return c10::impl::VirtualGuardImpl(device.type()).getStream(device);
}

// With one more axis, for the bytes of each element, so that a slice may end anywhere.
at::Tensor view_as_bytes(const at::Tensor& tensor) {
  const int64_t size = tensor.element_size();
  std::vector<int64_t> sizes{tensor.numel() * size};
  std::vector<int64_t> strides;
  if (!tensor.is_contiguous()) {
    sizes = tensor.sizes().vec();
    sizes.push_back(size);
    for (const int64_t stride : tensor.strides()) strides.push_back(stride * size);
  }
  strides.push_back(1);
  return at::for_blob(tensor.data_ptr(), sizes)
      .strides(strides)
      .options(at::device(tensor.device()).dtype(at::kByte))
      .target_device(tensor.device())
      .make_tensor();
}

// Views that hold, end to end, those of the elements from `first` to `end` that the tensor has.
void append_views(Tensors& views, const at::Tensor& tensor, int64_t first, int64_t end) {
  first = std::max<int64_t>(first, 0);
  end = std::min(end, tensor.numel());
  const int64_t in_row = tensor.numel() / tensor.size(0);
  while (first < end) {
    const int64_t row = first / in_row;
    const int64_t whole_rows = first % in_row == 0 ? (end - first) / in_row : 0;
    if (whole_rows > 0) {
      views.push_back(tensor.narrow(0, row, whole_rows));
    } else {
      append_views(views, tensor.select(0, row), first - row * in_row, end - row * in_row);
    }
    first = (row + std::max<int64_t>(whole_rows, 1)) * in_row;
  }
}

class DeviceTensors : public weft_polled_accessor {
 public:
  DeviceTensors(const Tensors& tensors, c10::Device device)
      : weft_polled_accessor{is_ready_of, queue_read, queue_write, poll_of, this},
        ready_(device.type()) {
    for (const at::Tensor& tensor : tensors) {
      if (tensor.numel() == 0) continue;
      const int64_t start = by_end_.empty() ? 0 : by_end_.rbegin()->first;
      by_end_.emplace(start + tensor.nbytes(), Part{view_as_bytes(tensor), lazy_sign_bits(tensor)});
    }
    if (device.is_cpu()) return;
    stream_ = own_stream_on(device);
    ready_.record(current_stream_on(device));
  }

 private:
  struct Part {
    at::Tensor bytes;
    std::vector<std::byte> sign_bits;
  };

  struct Piece {
    int64_t offset;
    std::span<std::byte> host;
    bool writes;
    at::Tensor staged;  // Once it has begun.
    std::optional<c10::Event> done;

    std::span<std::byte> staged_bytes() const {
      return {static_cast<std::byte*>(staged.data_ptr()), host.size()};
    }
  };

  static DeviceTensors& of(void* self) { return *static_cast<DeviceTensors*>(self); }

  // After an error it says yes, so that the first copy fails.
  static int is_ready_of(void* self) {
    return of(self).on_own_stream([&] { return of(self).has_input_come(); }).value_or(true);
  }

  static int queue_read(void* self, size_t offset, void* to, size_t bytes) {
    return of(self).queue(offset, {static_cast<std::byte*>(to), bytes}, false);
  }

  static int queue_write(void* self, size_t offset, const void* from, size_t bytes) {
    return of(self).queue(offset, {static_cast<std::byte*>(const_cast<void*>(from)), bytes}, true);
  }

  static weft_status poll_of(void* self) {
    DeviceTensors& tensors = of(self);
    const std::optional<bool> is_done = tensors.on_own_stream([&] { return tensors.advance(); });
    if (is_done) return *is_done ? WEFT_OK : WEFT_PENDING;
    tensors.on_own_stream([&] { return tensors.give_up(); });
    return WEFT_ABORTED;
  }

  // Nothing if it throws.
  std::optional<bool> on_own_stream(const std::function<bool()>& work) const try {
    if (!stream_) return work();
    const UnaffectedByCaptures unaffected;
    const c10::StreamGuard apart(*stream_);
    return work();
  } catch (const std::exception& failure) {
    std::cerr << "weft: a copy to or from a device has failed: " << failure.what() << '\n';
    return std::nullopt;
  }

  bool has_input_come() { return has_input_come_ = has_input_come_ || ready_.query(); }

  bool queue(size_t offset, std::span<std::byte> host, bool writes) try {
    for (size_t done = 0; done < host.size(); done += kMostInPiece) {
      const size_t bytes = std::min<size_t>(host.size() - done, kMostInPiece);
      pieces_.push_back({static_cast<int64_t>(offset + done), host.subspan(done, bytes), writes});
    }
    return true;
  } catch (const std::bad_alloc&) {
    return false;
  }

  // Tells whether all are done. They wait here for a late input, and not on the stream, which all
  // groups share.
  bool advance() {
    for (; !pieces_.empty(); pieces_.pop_front()) {
      if (!has_input_come()) return false;
      for (size_t each = 0; each < std::min(pieces_.size(), kMostPiecesAtOnce); ++each) {
        if (!pieces_[each].staged.defined()) begin(pieces_[each]);
      }
      const Piece& first = pieces_.front();
      if (first.done && !first.done->query()) return false;
      if (!first.writes) copy_with_signs(first.offset, first.staged_bytes(), first.host);
    }
    return true;
  }

  void begin(Piece& piece) const {
    const c10::InferenceMode whatever_the_callers_mode;
    piece.staged = at::empty({std::ssize(piece.host)},
                             at::dtype(at::kByte).pinned_memory(stream_.has_value()));
    if (piece.writes) copy_with_signs(piece.offset, piece.host, piece.staged_bytes());
    copy_views(piece.offset, piece.staged, piece.writes);
    if (stream_) piece.done.emplace(stream_->device_type()).record(*stream_);
  }

  bool give_up() {
    const std::deque<Piece> begun = std::exchange(pieces_, {});
    if (stream_) stream_->synchronize();
    return true;
  }

  void copy_views(int64_t offset, const at::Tensor& staged, bool writes) const {
    Tensors views;
    for_each_part(offset, staged.numel(), [&](const Part& part, int64_t first, int64_t end) {
      append_views(views, part.bytes, first, end);
    });
    int64_t done = 0;
    for (const at::Tensor& view : views) {
      const at::Tensor piece = staged.narrow(0, done, view.numel()).view(view.sizes());
      writes ? view.copy_(piece, true) : piece.copy_(view, true);
      done += view.numel();
    }
  }

  void copy_with_signs(int64_t offset, std::span<const std::byte> from,
                       std::span<std::byte> to) const {
    std::ranges::copy(from, to.begin());
    for_each_part(offset, std::ssize(to), [&](const Part& part, int64_t first, int64_t end) {
      for (int64_t each = first; each < end && !part.sign_bits.empty(); ++each) {
        to[each - first] ^= part.sign_bits[each % part.sign_bits.size()];
      }
      to = to.subspan(end - first);
    });
  }

  // With the range of its own bytes that lies among the given ones.
  void for_each_part(int64_t offset, int64_t bytes, const auto& visit) const {
    for (auto each = by_end_.upper_bound(offset); each != by_end_.end(); ++each) {
      const int64_t start = each->first - each->second.bytes.numel();
      if (start >= offset + bytes) break;
      visit(each->second, std::max(offset, start) - start,
            std::min(offset + bytes, each->first) - start);
    }
  }

  std::optional<c10::Stream> stream_;  // None on the CPU.
  c10::Event ready_;
  bool has_input_come_ = false;
  std::deque<Piece> pieces_;
  std::map<int64_t, Part> by_end_;  // The tensors, by the offset at which each ends.
};

}  // namespace

std::vector<c10::Device> devices_of(const Tensors& tensors) {
  std::vector<c10::Device> devices;
  for (const at::Tensor& tensor : tensors) {
    if (!tensor.is_cpu() && std::ranges::count(devices, tensor.device()) == 0) {
      devices.push_back(tensor.device());
    }
  }
  return devices;
}

void require_no_capture(const Tensors& tensors) {
  for (const c10::Device device : devices_of(tensors)) {
    require(device.is_meta() || !is_being_captured(current_stream_on(device)),
            "a call of the weft backend cannot be captured in a CUDA graph: make it outside the ",
            "graph, or give GPU tensors to NCCL, with the backend \"cpu:weft,cuda:nccl\"");
  }
}

std::shared_ptr<const weft_polled_accessor> accessor_for(const Tensors& tensors) {
  std::vector<c10::Device> devices = devices_of(tensors);
  if (devices.empty() && std::ranges::none_of(tensors, has_lazy_sign)) return nullptr;
  if (devices.empty()) devices.emplace_back(at::kCPU);
  require(devices.size() == 1, "the tensors mix ", devices.front(), " and ", devices.back());
  return std::make_shared<DeviceTensors>(tensors, devices.front());
}

}  // namespace weft::pytorch
