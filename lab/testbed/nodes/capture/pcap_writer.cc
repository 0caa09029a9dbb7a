#include "lab/testbed/nodes/capture/pcap_writer.h"

namespace weft {
namespace {

constexpr uint32_t kSectionBlock = 0x0a0d0d0a;
constexpr uint32_t kInterfaceBlock = 1;
constexpr uint32_t kPacketBlock = 6;
constexpr uint32_t kByteOrderMark = 0x1a2b3c4d;
constexpr uint16_t kRawIpv6 = 229;
constexpr uint16_t kEndOption = 0;
constexpr uint16_t kNameOption = 2;
constexpr uint16_t kResolutionOption = 9;
constexpr std::string_view kNanoseconds = "\x09";

// In this machine's byte order, which the mark announces.
template <typename... Numbers>
std::string pack(Numbers... numbers) {
  std::string bytes;
  (bytes.append(reinterpret_cast<const char*>(&numbers), sizeof(numbers)), ...);
  return bytes;
}

std::string padded(std::string_view bytes) {
  return std::string(bytes).append(-bytes.size() % 4, '\0');
}

std::string option(uint16_t code, std::string_view value) {
  return pack(code, static_cast<uint16_t>(value.size())) + padded(value);
}

}  // namespace

PcapWriter::PcapWriter(std::FILE* file) : file_(file) {
  constexpr uint16_t kMajorVersion = 1, kMinorVersion = 0;
  constexpr int64_t kLengthUnknown = -1;
  write_block(kSectionBlock, pack(kByteOrderMark, kMajorVersion, kMinorVersion, kLengthUnknown));
}

void PcapWriter::write(Link link, std::chrono::nanoseconds unix_time, uint32_t size,
                       std::string_view bytes) {
  const uint64_t time = unix_time.count();
  write_block(kPacketBlock,
              pack(interface_of(link), static_cast<uint32_t>(time >> 32),
                   static_cast<uint32_t>(time), static_cast<uint32_t>(bytes.size()), size) +
                  padded(bytes));
}

uint32_t PcapWriter::interface_of(Link link) {
  const auto [entry, is_new] = interfaces_.try_emplace(link, interfaces_.size());
  if (is_new) {
    constexpr uint16_t kReserved = 0;
    constexpr uint32_t kLongestPacket = 1 << 16;
    write_block(kInterfaceBlock,
                pack(kRawIpv6, kReserved, kLongestPacket) + option(kNameOption, link.name()) +
                    option(kResolutionOption, kNanoseconds) + option(kEndOption, ""));
  }
  return entry->second;
}

void PcapWriter::write_block(uint32_t type, const std::string& body) {
  const auto size = static_cast<uint32_t>(body.size() + 3 * sizeof(uint32_t));
  const std::string block = pack(type, size) + body + pack(size);
  std::fwrite(block.data(), 1, block.size(), file_);
}

}  // namespace weft
