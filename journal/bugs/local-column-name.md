# A source column with the name of a local one stopped the office

**Found by** an independent review of the promises (a model), as a documented exception.

**Symptom.** Each delivery failed, so the office kept rows that it had lost.

**Cause.** The office refused to overwrite the local values, and had no other option.

**Fix.** The local column becomes `NAME_local`, with its views and saved values. Giving the replicated column another name was rejected,
because the table would then differ from the source's at this office alone.

**Test.** `TypeChangeTest.localColumnKeepsItsValuesWhenAReplicatedOneTakesItsName`.
