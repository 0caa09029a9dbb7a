# A mistyped `formerly` could not be corrected, and a second rename renumbered the host

> **Bugs of 0.4.0.**

Outside tests of the operator's tools found both.

**The causes.** Any unknown name passed for that of a host that had left, and the new name was then bound to it for good. And a host's number was looked up by the name in `formerly`, among present names only.

**The mends.** An unknown name is refused if a host of that rack would leave the plan. Otherwise `past_names` lists it with itself, and another `formerly` may overrule it. Numbers go by first names.

**The cost.** To bring a host back under a new name while another of its rack leaves takes two updates. A mistake that an earlier release has written must still be taken out of `cabling.toml` by hand.

**The tests.** `test_a_mistyped_former_name_is_refused_or_can_be_corrected` and `test_a_host_keeps_its_number_by_whichever_earlier_name_it_is_renamed`, in `tests/system/test_names.py`.

**A bug that the mend brought.** Another outside test found that two such mistakes in one rack could not be corrected together, since the check kept only one leaving host for each rack. It now keeps all.
`test_two_mistyped_former_names_of_one_rack_can_be_corrected_together` fails without that.
