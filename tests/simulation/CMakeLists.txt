add_executable(simulator
  dataset_checker.cc dataset_run.cc model_sync.cc
  event_loop.cc fault_injector.cc faults.cc fiber.cc input_checker.cc input_injector.cc
  invariant_checker.cc loss_monitor.cc model_client.cc model_coordinator.cc model_fetch.cc
  model_input.cc model_network.cc model_run_storage.cc model_split_reader.cc model_storage.cc
  model_task.cc model_worker.cc preemption_run.cc
  progress_checker.cc scenarios.cc seeded_run.cc simulated_runtime.cc simulator.cc
  waste_checker.cc world.cc)
target_link_libraries(simulator PRIVATE rangesort_coordinator rangesort_worker rangesort_test_doubles)
# Any change of the scheduler or the model gives a seed another run, so a failed seed becomes a
# scenario that asserts its fault.
foreach(first_seed RANGE 1 2000 100)
  add_test(NAME simulation/seed_${first_seed} COMMAND simulator --seed ${first_seed} --count 100)
endforeach()
foreach(first_seed RANGE 1 400 100)
  add_test(NAME simulation/capacity_seed_${first_seed}
           COMMAND simulator --capacity-faults --seed ${first_seed} --count 100)
endforeach()
foreach(first_seed RANGE 1 400 100)
  add_test(NAME simulation/dataset_seed_${first_seed}
           COMMAND simulator --dataset --seed ${first_seed} --count 100)
endforeach()
foreach(first_seed RANGE 1 400 100)
  add_test(NAME simulation/stream_seed_${first_seed}
           COMMAND simulator --streams --seed ${first_seed} --count 100)
endforeach()
foreach(first_seed RANGE 1 400 100)
  add_test(NAME simulation/preemption_seed_${first_seed}
           COMMAND simulator --preemptions --seed ${first_seed} --count 100)
endforeach()
foreach(first_seed RANGE 1 400 100)
  add_test(NAME simulation/merge_seed_${first_seed}
           COMMAND simulator --merges --seed ${first_seed} --count 100)
endforeach()
# These once failed. tests/known_bugs/test_known_repeated_work.py has those that still do.
foreach(seed 4601 12021528 12049960 13004145 15010692 15021310 15069759 15071286 15097515 16016521
             16025567 18009998 18030220 20005361 20019369 21037817 21042485 22016395 22037508
             91001001 91002134 91005796 91006300 92038947 92042490 92047371 92053213 24000438)
  add_test(NAME simulation/known_seed_${seed} COMMAND simulator --seed ${seed})
endforeach()
foreach(seed 1092 3283)
  add_test(NAME simulation/known_capacity_seed_${seed}
           COMMAND simulator --capacity-faults --seed ${seed})
endforeach()
# An unsealing deletes partial copies, and the job is sealed again before their maps start.
add_test(NAME simulation/known_stream_seed_63001075 COMMAND simulator --streams --seed 63001075)
add_test(NAME simulation/scenarios COMMAND simulator --scenario all)
# The budget covers the ranges of one end, or one range of each, depending on the seed.
add_test(NAME simulation/broken_link COMMAND simulator --scenario broken-link --count 10)
add_test(NAME simulation/lost_host COMMAND simulator --scenario lost-host --seed 20 --count 3)
add_test(NAME simulation/paused_inventory COMMAND simulator --scenario paused-inventory --count 30)

add_executable(projection
  cost_model_holder.cc cost_model_worker.cc event_loop.cc fiber.cc projection.cc
  projection_requests.cc projection_scenarios.cc)
target_link_libraries(projection PRIVATE rangesort_scheduler rangesort_worker)
foreach(name calibration-small-workers calibration-large-workers calibration-capped-cache
             calibration-raw calibration-gzip calibration-10tb calibration-export
             validation-raw validation-gzip validation-40tb)
  add_test(NAME projection/${name} COMMAND projection --measured ${name})
endforeach()
# Ranges of two batches would read these runs five times. The measured time is another job's.
add_test(NAME projection/incompressible-runs-are-read-once
         COMMAND projection --measured calibration-capped-cache --stored-fraction 1)
set_tests_properties(projection/incompressible-runs-are-read-once PROPERTIES
                     PASS_REGULAR_EXPRESSION "SUCCEEDED.*sweep_amplification\":1\\.[0-4]")
# The scheduler defers its steps only from this many files.
add_test(NAME projection/many-files
         COMMAND projection --input-files 100000 --input-bytes 1e9 --hosts 4 --tick-ms 500)
add_test(NAME projection/sorted-outputs-are-not-mapped
         COMMAND projection --input-bytes 4e12 --hosts 25 --input-files 3000 --sorted-outputs 30)
set_tests_properties(projection/sorted-outputs-are-not-mapped PROPERTIES
                     PASS_REGULAR_EXPRESSION "SUCCEEDED.*\"maps\":0,")
