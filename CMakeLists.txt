cmake_minimum_required(VERSION 3.22)
project(rangesort VERSION 2.0.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

option(RANGESORT_BUILD_TESTS "Build unit tests, the simulator and benchmarks" OFF)
set(RANGESORT_SANITIZER "" CACHE STRING "Value of -fsanitize=, such as address,undefined or thread")

include(cmake/targets.cmake)

# Each directory is one target and depends only on those listed before it.
set(source_directories base proto net rpc storage sort columnar text provenance compression output input
  dataset tools run fetch partition scheduler worker state_log monitoring coordinator client console
  launcher sync cli)
foreach(directory ${source_directories})
  add_subdirectory(src/${directory})
endforeach()

if(RANGESORT_BUILD_TESTS)
  add_subdirectory(bench/cluster)
  add_subdirectory(bench/micro)
  add_subdirectory(tests/doubles)
  add_subdirectory(tests/fuzz)
  add_subdirectory(tests/simulation)
endif()

include(cmake/packaging.cmake)
