add_source_directory(storage net proto)
