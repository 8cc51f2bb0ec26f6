add_source_directory(launcher console coordinator worker)
