add_executable(simulator
  simulator.cc event_loop.cc fault_injector.cc invariant_checker.cc model_client.cc
  model_coordinator.cc model_input.cc model_network.cc model_storage.cc model_worker.cc
  model_worker_tasks.cc)
target_link_libraries(simulator PRIVATE rangesort_coordinator)
foreach(first_seed RANGE 1 2000 250)
  add_test(NAME simulation/seed_${first_seed} COMMAND simulator --seed ${first_seed} --count 250)
endforeach()

add_executable(projection projection.cc cost_model_worker.cc event_loop.cc)
target_link_libraries(projection PRIVATE rangesort_scheduler)

# These seeds reach states that are too rare for the others: journal/scheduler.md.
foreach(seed 116682 151901 153417)
  add_test(NAME simulation/seed_${seed} COMMAND simulator --seed ${seed})
endforeach()
