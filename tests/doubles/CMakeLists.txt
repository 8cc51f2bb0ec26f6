# Replacements for parts of the product, which only unit tests and the simulator link.
add_library(rangesort_test_doubles STATIC storage/memory_storage.cc)
target_include_directories(rangesort_test_doubles PUBLIC .)
target_link_libraries(rangesort_test_doubles PUBLIC rangesort_storage)
foreach(directory storage output input tools state_log coordinator)
  if(TARGET ${directory}_test)
    target_link_libraries(${directory}_test PRIVATE rangesort_test_doubles)
  endif()
endforeach()
