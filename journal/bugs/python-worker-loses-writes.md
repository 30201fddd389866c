# A worker of `multiprocessing` lost its writes and exited 0

- **Found by:** an independent tester (a model).
- **How it showed:** On Python 3.11, with `forkserver` and a client made as the module is imported, or with a thread that outlasted the worker's function.
- **Cause:** The worker's exit hook was registered only when a client was made, which was before the worker cleared its hooks, or after it had run them.
- **Fix:** The hook is registered again when a worker starts, and a write that comes after the hooks is finished before `submit` returns.
- **Test:** `test_a_worker_whose_client_is_made_as_its_module_is_imported` and `test_a_workers_thread_that_outlasts_its_function` in `clients/python/tests/test_process.py`.
- **Cost:** None.
