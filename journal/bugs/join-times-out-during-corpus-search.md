# `join` timed out while the inviter searched the corpus

- **Found by** an independent tester (a model), on real processes. A regression of a3f13519.
- **Symptom.** The inviter's base gained an added word after `invite`. `join` failed after three attempts of 60 s, and each attempt started another search.
- **Cause.** The inviter's peer ran the whole check of edited tokenizers before it answered the guest.
- **Fix.** It only compares the tokenizers, and begins the offered run config with the comment `# unchecked-base`. `join` then records nothing as checked, so each founder searches at its first start. `invite` still searches.
- **Rejected.** Refusing the guest until the inviter has checked the base, since that `join` used to succeed.
- **Cost.** In this case each founder may read the corpus once. The `join` of an earlier release keeps the comment, which has no effect.
- **Test.** `test_search_for_a_base_edited_after_invite_is_deferred_to_each_first_start`.
