add_source_directory(scheduler input partition)
