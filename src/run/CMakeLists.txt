add_source_directory(run sort)
