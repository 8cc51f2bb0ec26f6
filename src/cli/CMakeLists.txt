add_source_directory(cli coordinator worker)
