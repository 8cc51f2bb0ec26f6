#pragma once

#include "proto/dataset.pb.h"

namespace rangesort::dataset {

inline void add_totals(proto::RecordTotals& sum, const proto::RecordTotals& totals) {
  sum.set_record_count(sum.record_count() + totals.record_count());
  sum.set_checksum(sum.checksum() + totals.checksum());
}

inline void subtract_totals(proto::RecordTotals& sum, const proto::RecordTotals& totals) {
  sum.set_record_count(sum.record_count() - totals.record_count());
  sum.set_checksum(sum.checksum() - totals.checksum());
}

inline bool is_same_totals(const proto::RecordTotals& left, const proto::RecordTotals& right) {
  return left.record_count() == right.record_count() && left.checksum() == right.checksum();
}

}  // namespace rangesort::dataset
