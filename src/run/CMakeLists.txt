add_source_directory(run columnar)
