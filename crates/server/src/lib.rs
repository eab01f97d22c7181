//! One node, assembled from the layers.
