# A worker behind a proxy on its own host listened on loopback

- **Found by:** An independent tester (a model).
- **Symptom:** No other host reached such an aggregator, so the peer's link carried every host's weights and gradient.
- **Cause:** A worker advertises the local address of its link to the peer, which was that of its connection to the proxy. The link also counted as one within the host.
- **Fix:** A proxied link is never within the host. If its local address is loopback, it takes the host's address on the widest route.
  The route to the peer was rejected, since often only the proxy can resolve the peer's name.
- **Cost:** On a host with several networks, that may not be the workers' network. The pool then finds it unreachable, as before. The search of the routes takes
  [46 µs](../cost-of-correctness-fixes.md#single-operations) for each link through a local proxy.
- **Test:** `test_link_through_a_local_proxy_has_the_network_address_of_its_host`, `test_network_address_is_that_of_the_widest_route`.
