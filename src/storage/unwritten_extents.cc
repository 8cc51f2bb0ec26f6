#include "storage/unwritten_extents.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <span>

#include "base/file_io.h"

namespace rangesort::storage {
namespace {

// tmpfs has no extents. It reports a reserved page as a hole, and counts it as allocated.
Result<std::optional<uint64_t>> find_reserved_hole(int descriptor, const FileInfo& file) {
  // The hole is sought last, since a writer may fill that of a sparse file meanwhile.
  struct stat attributes {};
  if (::fstat(descriptor, &attributes) != 0) return make_errno_error(errno, "fstat", file.url);
  if (attributes.st_blocks * S_BLKSIZE < attributes.st_size) return std::nullopt;
  const off_t offset = ::lseek(descriptor, 0, SEEK_HOLE);
  if (offset < 0) return make_errno_error(errno, "lseek", file.url);
  if (offset >= attributes.st_size) return std::nullopt;
  return offset;
}

// XFS also allocates beyond the end of a growing file, and a writer that seeks over zeros leaves
// such an extent unwritten. Only fallocate(2) sets the flag of the inode.
bool lacks_preallocation_flag(int descriptor) {
  fsxattr attributes{};
  return ::ioctl(descriptor, FS_IOC_FSGETXATTR, &attributes) == 0 &&
         (attributes.fsx_xflags & FS_XFLAG_PREALLOC) == 0;
}

}  // namespace

Result<std::optional<uint64_t>> find_unwritten_offset(const FileInfo& file) {
  constexpr uint32_t kExtentCount = 128;
  RS_ASSIGN_OR_RETURN(const FileDescriptor descriptor, open_file(file.url, O_RDONLY | O_NONBLOCK));
  if (struct statfs file_system{}; ::fstatfs(descriptor.get(), &file_system) == 0) {
    if (file_system.f_type == TMPFS_MAGIC) return find_reserved_hole(descriptor.get(), file);
    if (file_system.f_type == XFS_SUPER_MAGIC && lacks_preallocation_flag(descriptor.get())) {
      return std::nullopt;
    }
  }
  for (uint64_t offset = 0; offset < file.size_bytes;) {
    alignas(fiemap) std::array<char, sizeof(fiemap) + kExtentCount * sizeof(fiemap_extent)> bytes{};
    auto* const request = reinterpret_cast<fiemap*>(bytes.data());
    request->fm_start = offset;
    request->fm_length = file.size_bytes - offset;
    request->fm_flags = FIEMAP_FLAG_SYNC;  // An extent stays unwritten until its writeback.
    request->fm_extent_count = kExtentCount;
    if (::ioctl(descriptor.get(), FS_IOC_FIEMAP, request) != 0) {
      if (errno == EIO || errno == ENOMEM) return make_errno_error(errno, "fiemap", file.url);
      break;  // File systems and sandboxes without FIEMAP use many error numbers.
    }
    for (const fiemap_extent& extent : std::span(request->fm_extents, request->fm_mapped_extents)) {
      if ((extent.fe_flags & FIEMAP_EXTENT_UNWRITTEN) != 0 && extent.fe_logical < file.size_bytes) {
        return extent.fe_logical;
      }
      offset = extent.fe_logical + extent.fe_length;
    }
    if (request->fm_mapped_extents < kExtentCount) break;
  }
  return std::nullopt;
}

}  // namespace rangesort::storage
