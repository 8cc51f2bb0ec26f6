// Converts the 100-byte scan events of `rangesort generate` on standard input to CSV. A tenth of
// the records get one hot key, and one in 100 million gets a note of up to 300 KB.

#include <array>
#include <cstdint>
#include <functional>
#include <iostream>
#include <string>
#include <string_view>

namespace {

constexpr size_t kRecordSize = 100;
constexpr size_t kParcelIdSize = 20;
constexpr size_t kKeySize = 28;
constexpr std::array<size_t, 6> kTextFieldSizes = {8, 16, 8, 22, 12, 6};
constexpr uint64_t kRecordsPerHotKey = 10;
constexpr uint64_t kRecordsPerNote = 100'000'000;
constexpr uint64_t kMaxNoteBytes = 300'000;

void append_csv_record(std::string_view record, std::string& line) {
  const uint64_t hash = std::hash<std::string_view>()(record);
  if (hash % kRecordsPerHotKey == 1) {
    line += "JD000000000000000000,1767225600000,";
  } else {
    uint64_t scan_time = 0;
    for (const char byte : record.substr(kParcelIdSize, kKeySize - kParcelIdSize)) {
      scan_time = scan_time << 8 | static_cast<uint8_t>(byte);
    }
    line.append(record.substr(0, kParcelIdSize)).append(",");
    line.append(std::to_string(scan_time)).append(",");
  }
  size_t offset = kKeySize;
  for (const size_t size : kTextFieldSizes) {
    const std::string_view field = record.substr(offset, size);
    line.append(field.substr(0, field.find_last_not_of(' ') + 1)).append(",");
    offset += size;
  }
  if (hash % kRecordsPerNote == 0) line.append(hash / kRecordsPerNote % kMaxNoteBytes, 'n');
  line += '\n';
}

}  // namespace

int main() {
  std::ios::sync_with_stdio(false);
  std::cin.tie(nullptr);
  std::cout << "parcel_id,scan_time,depot,status,scanner,address,city,postcode,note\n";
  std::string record(kRecordSize, '\0');
  std::string line;
  while (std::cin.read(record.data(), kRecordSize)) {
    line.clear();
    append_csv_record(record, line);
    std::cout << line;
  }
  return std::cin.gcount() == 0 && std::cout.flush() ? 0 : 1;
}
