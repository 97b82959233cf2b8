# Three kinds of valid swap stayed parked

**Found by** an independent tester of office databases (a model).

**Symptom.** Rows could not swap ranges under an exclusion constraint, values of an expression index while another unique column changed, or
values on which a generated column depends.

**Cause.** No temporary text was a valid range. Only the columns of plain unique indexes got temporary values. A temporary row was compared
with its old generated values.

**Fix.** A range gets `empty`. An update that still conflicts gets temporary values in all changed columns. Generated columns of a temporary
row are not compared.

**Test.** The three swap tests at the end of `UniqueValueTest`.
