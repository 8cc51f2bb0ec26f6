foreach(name codec_benchmark dataset_log_benchmark fetch_benchmark frame_benchmark overlap_benchmark rebalance_benchmark
   scaling_benchmark slice_benchmark sort_benchmark sweep_benchmark text_benchmark)
  add_executable(${name} ${name}.cc)
  target_link_libraries(${name} PRIVATE rangesort_fetch rangesort_tools)
endforeach()
target_link_libraries(codec_benchmark PRIVATE zstd)
target_link_libraries(rebalance_benchmark PRIVATE rangesort_partition)
target_link_libraries(text_benchmark PRIVATE rangesort_text)
