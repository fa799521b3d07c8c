package pay.tessaly.cluster.service;

import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.Mail;
import pay.tessaly.cluster.route.Router;
import pay.tessaly.cluster.route.View;

/** One of a node's event loops, with its own way to other nodes. Code on one lane shares only the view with others. */
public record Lane(int index, Loop loop, Mail mail, Router router, View view) {}
