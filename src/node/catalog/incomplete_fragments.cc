#include "node/catalog/incomplete_fragments.h"

namespace strew {

Task<Result<std::vector<FragmentRecord>>> find_incomplete_fragments(DiskIo& io, const FragmentIndex& index,
                                                                    Buffer last_commit) {
  std::vector<FragmentRecord> incomplete;
  for (ByteReader reader(last_commit.span()); !reader.is_at_end();) {
    CO_ASSIGN_OR_RETURN(const CatalogRecord record, decode_record(reader));
    const auto* written = std::get_if<FragmentRecord>(&record);
    if (written == nullptr) continue;
    std::optional<FragmentRecord> current = index.find(written->get_key());
    if (!current || current->extents != written->extents || current->is_incomplete) continue;
    CO_ASSIGN_OR_RETURN(const Buffer sectors, co_await io.read_with_zero_fill(current->extents, wire::TRAFFIC_CLIENT));
    const Bytes stored = sectors.span().first(get_stored_fragment_bytes(current->chunk));
    if (verify_stored_fragment(current->chunk, current->fragment_index, stored)) continue;
    io.get_runtime().count_event("fragments.found_incomplete");
    current->is_incomplete = true;
    incomplete.push_back(std::move(*current));
  }
  co_return incomplete;
}

}  // namespace strew
