add_source_directory(net base)
