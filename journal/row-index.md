# Rows are indexed, and counts are kept

In 0.8.0 any news of a node made every node read all its rows. The figures of the index that replaced those passes follow.
