"""Records clients while nodes fail under load, and checks the record. See docs/guarantees.md."""
