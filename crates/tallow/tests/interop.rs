//! Runs `tests/interop`, in which unmodified Interledger packages from npm use a mesh of this binary.

mod npm;

#[test]
fn unmodified_interledger_software_pays_into_out_of_and_through_a_mesh() {
    npm::test("interop", &[]);
}
