# `doctor` missed a closed advertised port

- **Found by** an independent tester (a model).
- **Symptom.** A lab advertised a public address and listened on loopback. Every line was `ok`, since it could dial the others.
- **Cause.** The check of `listen` compared only ports, and the probe stopped dialling once a link had opened in either direction.
- **Fix.** A loopback listener of another address is a warning. With `--wait-s`, the probe dials each address until it answers, and
  otherwise warns. Beside a running peer, it makes only a TLS handshake with each address, which replaces no link.
- **Cost.** One more handshake for each pair of labs. Beside a running peer, a filtered port takes 8 s.
- **Tests.** `test_loopback_listener_of_a_public_address_is_reported`, `test_closed_address_is_reported_although_its_lab_dials`,
  `test_closed_address_is_reported_beside_a_running_peer`.
