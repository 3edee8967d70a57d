# The dashboard misreported its own peer's pause, restart and end

- **Found by** an independent tester (a model).
- **Symptom.** A paused peer stayed "healthy" for 30 s. A restarted one had another port. At the end of `local`, the page said
  that the peer did not answer, a few steps short.
- **Cause.** Only a failed request changed the page. Port 0 was left to the kernel. The peer exited between two polls.
- **Fix.** The page reports the age of data older than 6 s. Port 0 first tries eight ports that follow from the directory's path.
  A peer that stops at its last step serves its final status to an open page.
- **Cost.** With an open page, that stop, or one for a divergence, takes 3 to 13 s longer, by the constants. A background tab that the browser throttles can
  still miss the end.
- **Test.** `test_page_survives_a_pause_and_a_restart_of_its_peer`, `test_default_metrics_port_is_the_same_after_a_restart`,
  `test_stopping_peer_serves_its_final_status_to_an_open_page`.
