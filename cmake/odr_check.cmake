# The linker silently keeps one of two different definitions of a class or function in static
# libraries. A partial link of all objects with GCC's link-time type information reports both.

list(TRANSFORM source_directories PREPEND rangesort_ OUTPUT_VARIABLE libraries)
list(TRANSFORM libraries REPLACE ".+" "$<TARGET_FILE:\\0>" OUTPUT_VARIABLE archives)
foreach(library ${libraries})
  target_compile_options(${library} PRIVATE -flto -ffat-lto-objects)
endforeach()
target_link_options(rangesort_settings INTERFACE -fno-lto)

add_custom_command(OUTPUT odr_check.o DEPENDS ${libraries}
  COMMAND ${CMAKE_CXX_COMPILER} -r -flto -Werror=odr -Werror=lto-type-mismatch -o odr_check.o
    -Wl,--whole-archive ${archives})
add_custom_target(odr_check ALL DEPENDS odr_check.o)
