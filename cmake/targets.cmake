# Compiler settings, third-party libraries and the function that declares a source directory.

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(THIRD_PARTY REQUIRED
  absl_statusor absl_strings absl_time absl_flat_hash_map absl_flat_hash_set
  protobuf openssl pugixml liblz4 libdeflate libzstd zlib)

add_library(rangesort_settings INTERFACE)
target_include_directories(rangesort_settings INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(rangesort_settings SYSTEM INTERFACE ${PROJECT_BINARY_DIR}/generated)
target_compile_definitions(rangesort_settings INTERFACE SPDLOG_FMT_EXTERNAL XXH_INLINE_ALL)
target_compile_options(rangesort_settings INTERFACE
  -Wall -Wextra -Wno-missing-field-initializers -ffunction-sections -fdata-sections)
target_link_options(rangesort_settings INTERFACE -Wl,--gc-sections)
list(JOIN THIRD_PARTY_STATIC_LIBRARIES ",-l" third_party_flags)
target_link_libraries(rangesort_settings INTERFACE
  "-Wl,--start-group,-l${third_party_flags},--end-group" Threads::Threads)

if(RANGESORT_SANITIZER)
  # Instrumentation causes false reports of uninitialized variables in the standard library.
  target_compile_options(rangesort_settings INTERFACE
    -fsanitize=${RANGESORT_SANITIZER} -fno-sanitize-recover=all -fno-omit-frame-pointer -g1
    -D_GLIBCXX_ASSERTIONS $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  # GCC's shared libubsan ignores log_path when libasan is loaded too.
  target_link_options(rangesort_settings INTERFACE -fsanitize=${RANGESORT_SANITIZER}
    "$<$<CXX_COMPILER_ID:GNU>:-static-libasan;-static-libubsan>")
else()
  target_link_options(rangesort_settings INTERFACE -static)
endif()

if(RANGESORT_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
endif()

# Declares library rangesort_NAME from the .cc files below the current directory, linked to the
# libraries of the directories in ARGN, and test program NAME_test from its *_test.cc files.
function(add_source_directory name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS *_test.cc)
  list(APPEND sources CMakeLists.txt)
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cc$")
  list(TRANSFORM ARGN PREPEND rangesort_ OUTPUT_VARIABLE dependencies)
  add_library(rangesort_${name} STATIC ${sources})
  set_target_properties(rangesort_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_link_libraries(rangesort_${name} PUBLIC ${dependencies} rangesort_settings)
  if(RANGESORT_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE rangesort_${name} GTest::gmock_main)
    gtest_discover_tests(${name}_test TEST_PREFIX ${name}/ NO_PRETTY_VALUES
      DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120
      PROPERTIES ENVIRONMENT AWS_EC2_METADATA_DISABLED=true)
  endif()
endfunction()
