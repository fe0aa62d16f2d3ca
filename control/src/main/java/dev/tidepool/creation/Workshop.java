package dev.tidepool.creation;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;

/** What the jobs of one kind share. Single volumes and bulk work have one each, so neither queues behind the other. */
record Workshop(
        Rpc rpc,
        RosterView roster,
        CatalogClient catalog,
        Incumbents incumbents,
        Placer placer,
        Seeder seeder,
        Priority priority) {}
