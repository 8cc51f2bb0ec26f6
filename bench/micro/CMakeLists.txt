foreach(name codec_benchmark fetch_benchmark sort_benchmark)
  add_executable(${name} ${name}.cc)
  target_link_libraries(${name} PRIVATE rangesort_dataset rangesort_shuffle)
endforeach()
