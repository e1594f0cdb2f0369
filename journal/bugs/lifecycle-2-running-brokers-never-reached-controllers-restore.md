# lifecycle-2: running brokers never reached the controllers that a restore had added

**Found by** the independent test of restores and quorum changes (`findings/lifecycle/larger_quorum_strands_brokers.py`). After a restore from three
controllers to five, a killed broker's partitions stayed offline once an added controller led.

**Cause.** `SuccessorAddresses` ignored a list of another size, and `RpcControllerClient` polled a fixed number of addresses.
`DescribeQuorumHandler` asked only the configured addresses, so it also missed a leader after the replacement of [admin-8](admin-8-successor-new-address-led-while-no.md).

**Fix.** A list of any size is adopted if it has the known address for most node ids that both lists have, and the client polls the further addresses.
The known list never shrinks, so one wrong address that leads to a lone controller removes no other. A leader's cluster id is checked as before.
DescribeQuorum applies the same rule to the answers that it gets.

**Cost.** Until a broker restarts with the new list, DescribeQuorum takes a second round of calls, and the broker keeps polling removed controllers.

**Tests.** `RpcControllerClientTest.reachesALeaderThatALongerListAdds`, `SuccessorAddressesTest` and `DescribeQuorumHandlerTest`.
