add_source_directory(worker shuffle dataset)
