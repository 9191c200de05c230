use super::*;

layout!(
    struct Policy {
        frozen: bool,
    }
);
