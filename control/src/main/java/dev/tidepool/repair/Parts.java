package dev.tidepool.repair;

import dev.tidepool.catalog.Catalog;
import dev.tidepool.driver.Driver;
import dev.tidepool.health.Health;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.Roster;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;

/** The parts of a node that repair works with. */
public record Parts(
        Store store,
        Replicas replicas,
        Rpc rpc,
        Dispatcher dispatcher,
        Driver driver,
        Roster roster,
        Health health,
        Catalog catalog) {}
