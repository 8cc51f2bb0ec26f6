# Bug 206: packages that are built under a strict umask lock other users out

State: fixed

Found by the model tester "operator5" (find 3), on 46b7c4b. Release 1.2 has it too.

## Symptom

After `cpack` under umask 027, the `tar` command of the manual gave `/usr/local/bin` mode 0750, so other users could run no program in it. The Debian package had such directories too.

## Cause

CPack creates the directories of a package with the umask of its caller, and `tar` applies their modes to existing directories.

## Fix

`cmake/package_modes.cmake` sets the modes before a package is built, and the manual passes `--no-overwrite-dir`. Setting `CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS` was tried first: CMake 3.25 still applies the umask to it.

## Cost

None.

## Tests

`test_installed_package_runs_the_nightly_job_without_root` builds both packages under umask 077, and failed on unreadable directories. The original script passes.
